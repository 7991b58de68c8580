package sim

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// graceS is two wall seconds, as in a real satellite's process.
const graceS = 2 * speed

// A satellite does what package satellite does around its Computer.
type satellite struct {
	process
	config    onboard.Config
	disk      onboard.Disk
	boot      uint64
	bootSkewS int64
	computer  *onboard.Computer

	loaded       map[loading]bool
	knownAtBoot  [][]*escrow.Ruling // by nation
	afterNextRun func()
	votedAgainst map[int]bool // the nations against which it has been told of an open vote

	// All that ever went over the air, for stations to replay.
	segments []*msg.Signed
	reports  []onboard.Report
	decoys   map[int][]onboard.Report // by nation, to be sent down in place of its next replies
	decoyed  []int64                  // the starts of the contacts in which that was done
}

type loading struct {
	boot   uint64
	nation int
	serial uint64
}

func (w *world) launch(config onboard.Config) *satellite {
	config.Flight = func(t int64) *orbit.Propagator { return w.record.Run.Truth.Flight(w.charter, config.Satellite).At(t) }
	s := &satellite{process: process{world: w, index: config.Satellite}, config: config, disk: onboard.Disk{}, loaded: map[loading]bool{}}
	s.votedAgainst = map[int]bool{}
	s.start(2) // later boots are odd
	w.every(beat, s.whileUp(s.advance))
	return s
}

func (s *satellite) start(boot uint64) {
	computer, out, err := onboard.Boot(s.config, boot, s.clock(), maps.Clone(s.disk))
	must(err)
	s.down, s.boot, s.bootSkewS, s.computer = false, boot, s.skewS, computer
	s.knownAtBoot = make([][]*escrow.Ruling, len(s.charter.Nations))
	for i, n := range s.nations {
		s.knownAtBoot[i] = n.twin.Mandates().Rulings(s.index)
	}
	s.carryOut(out)
}

func (s *satellite) moment() onboard.Moment {
	return onboard.Moment{Now: s.clock(), SetS: s.skewS - s.bootSkewS, GraceS: graceS}
}

func (s *satellite) advance() { s.carryOut(s.computer.Advance(s.moment())) }

func (s *satellite) hail() []onboard.Report { return s.carryOut(s.computer.Hail(s.moment())) }

func (s *satellite) signOff(station int, linkS int64) []onboard.Report {
	return s.carryOut(s.computer.SignOff(s.moment(), station, linkS))
}

func (s *satellite) receive(segment *msg.Signed) []onboard.Report {
	out := s.computer.Receive(s.moment(), segment)
	reports := s.carryOut(out)
	s.checkRulingsAreBack(segment)
	for _, entry := range out.Log {
		if entry.Event == onboard.DeedApplied && len(entry.Deed.Time) > 0 && s.chance(0.2) {
			s.tryStaleCommand(entry)
		}
	}
	return reports
}

func (s *satellite) carryOut(out onboard.Output) []onboard.Report {
	s.disk.Apply(out.Save)
	for _, entry := range out.Log {
		entry.WallMs = s.record.Run.BeganUnixMs + s.now.Milliseconds()
		s.record.SatelliteLog = append(s.record.SatelliteLog, entry)
		if entry.Event == onboard.Loaded {
			s.loaded[loading{s.boot, entry.Nation, entry.Command.Order}] = true
		}
		if entry.Event == onboard.Executed && entry.Command.AdoptedBy != 0 {
			s.Tally["orders run under a new key"]++
		}
		if entry.Event == onboard.Executed && s.afterNextRun != nil {
			s.after(0, s.afterNextRun)
			s.afterNextRun = nil
		}
		if s.story != nil {
			line, _ := json.Marshal(entry)
			s.tell("%s", line)
		}
	}
	s.reports = append(s.reports, out.Reports...)
	return out.Reports
}

// checkRulingsAreBack holds safe mode to its purpose: once it has had an owner's
// segment for this boot, the satellite has each ruling that the owner knew of.
func (s *satellite) checkRulingsAreBack(signed *msg.Signed) {
	segment, err := msg.DecodeSegment(signed)
	must(err)
	nation := int(segment.Nation)
	for _, vote := range segment.OpenVotes {
		s.votedAgainst[int(vote.Nation)] = true
	}
	if segment.Boot != s.boot || len(s.knownAtBoot[nation]) == 0 {
		return
	}
	saved := bytes.Join(slices.Collect(maps.Values(s.disk)), nil)
	for _, ruling := range s.knownAtBoot[nation] {
		if !bytes.Contains(saved, msg.Encode(ruling.Motion)) && s.whole(nation) {
			s.fail("safe_mode_restores_rulings", "at %v satellite %d counts nation %d as heard, but lacks its ruling %+v",
				s.now, s.index, nation, motionOf(ruling.Motion))
		}
	}
	s.knownAtBoot[nation] = nil
}

// tryStaleCommand is called when a deed has just come on board. It has the deed's giver or
// receiver command some of those seconds at their old epoch, which must be refused. No sound
// ledger sends such a command, so nothing else would test that check. It goes to a copy of the
// satellite, since the true owner would take the receipt for a sign that its key is stolen.
func (s *satellite) tryStaleCommand(applied onboard.Entry) {
	n, seconds := s.nations[pick(s.world, applied.Nation, applied.Deed.Receiver)], pick(s.world, applied.Deed.Time...)
	mandate, _ := n.twin.Mandates().Current(n.index, s.index)
	key, err := n.twin.Mandates().Key(n.index, s.index, mandate)
	must(err)
	if n.keys[string(key)] == nil {
		return
	}
	model := &s.charter.Satellites[s.index]
	cost := model.LeastCost(seconds.LengthS - model.SlewS)
	segment := s.accord.Sign(n.keys[string(key)], &msg.Segment{
		Nation: int32(n.index), Mandate: mandate, Satellite: int32(s.index), Written: s.clock(), Commands: []*msg.Command{{
			Order: math.MaxUint32, Mandate: mandate, Start: seconds.Start + model.SlewS, DurationS: seconds.LengthS - model.SlewS,
			EnergyJ: cost.EnergyJ, StorageMb: cost.StorageMB,
			Epochs: []*msg.Stretch{{LengthS: seconds.LengthS, Epoch: seconds.Epoch - 1}},
		}},
	})
	double, _, err := onboard.Boot(s.config, 0, s.clock(), maps.Clone(s.disk))
	must(err)
	for _, entry := range double.Receive(onboard.Moment{Now: s.clock()}, segment).Log {
		if entry.Event == onboard.Loaded {
			s.fail("stale_never_runs", "at %v satellite %d took nation %d's command for %+v at the epoch before", s.now, s.index, n.index, seconds)
		} else if entry.Reason == msg.Reason_STALE_EPOCH.Word() {
			s.Tally["stale commands refused"]++
		}
	}
}
