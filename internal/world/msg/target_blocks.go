package msg

import (
	"crypto/ecdh"
	"crypto/sha256"
	"errors"
	"slices"
)

// Targets that are sealed as one change entirely with any command. Sealed in blocks, most stay as they were, and
// a station needs only the rest. Each block is sealed as the targets of a segment with just its commands would be.

const (
	// TargetBlocksWire is the first wire version whose satellites open blocks.
	TargetBlocksWire = 14
	// Each block but the last has at least so many commands, and twice as many on average.
	leastBlockCommands = 32
	maxTargetBlocks    = MaxSegmentCommands/leastBlockCommands + 1
	blockOverheadBytes = 64
)

// TargetBlocksBytes is the most that blocks add to a segment with so many commands.
func TargetBlocksBytes(commands int) int {
	return (commands/leastBlockCommands + 1) * blockOverheadBytes
}

// A Sealer seals one satellite's targets in blocks. It keeps the last segment's, so that those which are unchanged keep their bytes.
type Sealer struct {
	sealed map[[sha256.Size]byte][]byte // by all that went into each
}

// Seal returns the blocks for a segment's targets, which must be in the order of its commands.
func (sealer *Sealer) Seal(satelliteSealKey []byte, s *Segment, t *Targets) (blocks []*TargetBlock, err error) {
	sealed := map[[sha256.Size]byte][]byte{}
	for commands, targets := s.Commands, t.GetTargets(); len(targets) > 0; {
		if len(commands) == 0 {
			return nil, errors.New("a target has no command")
		}
		length, aimed := blockLength(commands), 0
		for _, command := range commands[:length] {
			if aimed < len(targets) && targets[aimed].Order == command.Order {
				aimed++
			}
		}
		part, its := s.with(commands[:length]), &Targets{Targets: targets[:aimed]}
		id := sha256.Sum256(slices.Concat(satelliteSealKey, targetsInfo(part), Encode(its)))
		if sealed[id] = sealer.sealed[id]; sealed[id] == nil {
			if sealed[id], err = SealTargets(satelliteSealKey, part, its); err != nil {
				return nil, err
			}
		}
		blocks = append(blocks, &TargetBlock{Commands: uint32(length), Sealed: sealed[id]})
		commands, targets = commands[length:], targets[aimed:]
	}
	sealer.sealed = sealed
	return blocks, nil
}

// blockLength ends a block after a command whose serial has a certain hash. So a command that comes or goes moves few other ends.
func blockLength(commands []*Command) int {
	const fibonacci = 0x9e3779b97f4a7c15
	for i := leastBlockCommands - 1; i < len(commands); i++ {
		if mixed := commands[i].Order * fibonacci; ((mixed^mixed>>32)*fibonacci>>32)%leastBlockCommands == 0 {
			return i + 1
		}
	}
	return len(commands)
}

// with returns what targets are bound to: a segment's sender, and some commands.
func (s *Segment) with(commands []*Command) *Segment {
	return &Segment{Nation: s.Nation, Mandate: s.Mandate, Satellite: s.Satellite, Commands: commands}
}

func openBlocks(satelliteKey *ecdh.PrivateKey, s *Segment) (*Targets, error) {
	all, commands := new(Targets), s.Commands
	for i, block := range s.TargetBlocks {
		if uint64(block.Commands) > uint64(len(commands)) || block.Commands < leastBlockCommands && i < len(s.TargetBlocks)-1 {
			return nil, errors.New("a block of targets is for too few commands, or more than the segment has")
		}
		part := s.with(commands[:block.Commands])
		part.Targets, commands = block.Sealed, commands[block.Commands:]
		its, err := OpenTargets(satelliteKey, part)
		if err != nil {
			return nil, err
		}
		all.Targets = append(all.Targets, its.Targets...)
	}
	return all, nil
}

// SealedBytes is the length of a segment's sealed targets, in either form.
func (s *Segment) SealedBytes() int {
	bytes := len(s.Targets)
	for _, block := range s.TargetBlocks {
		bytes += len(block.Sealed)
	}
	return bytes
}
