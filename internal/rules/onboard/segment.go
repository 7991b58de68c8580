package onboard

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/msg"
)

// maxTargetBytes bounds the sealed targets, for each command and once more for
// the encryption.
const maxTargetBytes = 64

// Receive takes a segment from a station. It is safe to call with anything at
// all, and with the same segment any number of times.
func (c *Computer) Receive(m Moment, signed *msg.Signed) Output {
	c.advance(m)
	if err := c.receive(signed); err != nil {
		c.log(Entry{Event: Rejected, Nation: escrow.Nobody, Detail: err.Error()})
	}
	return c.flush()
}

func (c *Computer) receive(signed *msg.Signed) error {
	s, err := msg.DecodeSegment(signed)
	if err != nil {
		return err
	}
	c.amend(s.Rulings) // they carry their own signatures, and one may admit the sender
	nation := int(s.Nation)
	if nation < 0 || nation >= len(c.owners) {
		return fmt.Errorf("the charter has no nation %d", nation)
	}
	if int(s.Satellite) != c.config.Satellite {
		return fmt.Errorf("the segment is for satellite %d", s.Satellite)
	}

	// Certificates, branches and notices can be checked without trusting the sender, and a certificate may hold the
	// segment's key.
	c.takeRulings(s.Certificates, s.Branches)
	c.takeNotice(s.Notice)
	err = c.accord.Open(signed, new(msg.Segment), func() (ed25519.PublicKey, error) {
		return c.mandates.Key(nation, c.config.Satellite, s.Mandate)
	})
	if errors.Is(err, escrow.ErrUnknownMandate) {
		c.report(nation) // which shows the owner what certificates are missing
	}
	if err != nil {
		return fmt.Errorf("in the name of nation %d, mandate %d: %w", nation, s.Mandate, err)
	}
	if s.Era < c.owners[nation].lane(s.Mandate).era {
		c.takeHeaderWithoutTime(s)
		return fmt.Errorf("nation %d has had its time set since it wrote this", nation)
	}
	targets, err := c.targets(s)
	if err != nil {
		return fmt.Errorf("from nation %d: %w", nation, err)
	}

	// Deeds are taken only under a live mandate. An ended mandate's commands won't run, and a
	// thief of its key could bring deeds that it has signed under old numbers.
	var newDeeds, incomplete bool
	if c.live(nation, s.Mandate) && !c.lacksGift(s) {
		newDeeds, incomplete = c.takeDeeds(s.Deeds)
	}
	c.takeHeader(s)
	if s.Boot == c.boot {
		c.takeCommands(s, targets, incomplete)
	}
	// Commands that start before earlierBootsTo are held back. A report prompts the owner to lower that bound.
	holdsBack := c.boot != Launch && len(s.Commands) > 0 && c.owners[nation].lane(s.Mandate).earlierBootsTo > c.now
	if len(c.owners[nation].receipts) > 0 || s.Boot != c.boot || !c.live(nation, s.Mandate) || len(s.Rulings)+len(s.Certificates)+len(s.Branches) > 0 || c.wantsTime(nation) || holdsBack ||
		newDeeds || s.Notice != nil || c.lacksNotice(nation) {
		c.report(nation)
	}
	return nil
}

// targets checks that the commands are the segment's to give, and decrypts
// where they point.
func (c *Computer) targets(s *msg.Segment) (map[uint64]*imaging.Aim, error) {
	for _, command := range s.Commands {
		if command.Mandate < escrow.FirstMandate || command.Mandate > s.Mandate {
			return nil, fmt.Errorf("a segment under mandate %d can't speak for mandate %d", s.Mandate, command.Mandate)
		}
	}
	if len(s.Targets) > (len(s.Commands)+1)*maxTargetBytes {
		return nil, errors.New("the segment has more targets than commands")
	}
	opened, err := msg.OpenTargets(c.sealKey, s)
	if err != nil {
		return nil, err
	}
	targets := map[uint64]*imaging.Aim{}
	for _, t := range opened.Targets {
		lon, lat := t.Point.GetLonDeg(), t.Point.GetLatDeg()
		if !(-360 <= lon && lon <= 360 && -90 <= lat && lat <= 90) {
			return nil, fmt.Errorf("the target of order %d is not on Earth", t.Order)
		}
		targets[t.Order] = new(imaging.AimOf(t))
	}
	return targets, nil
}

// takeHeader takes in the parts of a segment that are not commands: the owner's time and generation, the votes that
// it lacks, the receipts that it confirms, and whether it knows of this boot.
func (c *Computer) takeHeader(s *msg.Segment) {
	nation := int(s.Nation)
	owner := &c.owners[nation]
	current, live := c.mandates.Current(nation, c.config.Satellite)
	superseded := live && s.Mandate != current // its key may be in a thief's hands

	if !superseded {
		owner.generation = max(owner.generation, s.Generation)
		owner.noticeID = bytes.Clone(s.NoticeId[:min(len(s.NoticeId), len(msg.Digest{}))])
	}
	owner.lacksVotes = nil
	for _, certificate := range s.Certificates {
		if ruling := c.mandates.WithMoreVotes(certificate); ruling != nil {
			owner.lacksVotes = append(owner.lacksVotes, ruling)
		}
	}
	c.takeTime(s)
	if owner.knowsRulings = live && !superseded; owner.knowsRulings {
		c.lastWritten = max(c.lastWritten, s.Written)
	}
	if s.Boot != c.boot {
		return
	}
	if !superseded {
		c.confirm(owner, s.Mandate, s.ReceiptsThrough)
	}
	lane := owner.lane(s.Mandate)
	earlierBootsTo := cmp.Or(s.EarlierBootsTo, s.Written) // if the owner doesn't say, any past window may have run
	if lane.heard {
		lane.earlierBootsTo = min(lane.earlierBootsTo, earlierBootsTo)
		return
	}
	lane.earlierBootsTo = earlierBootsTo // needed for its commands, even if it doesn't count as heard yet
	if c.boot != Launch && int64(s.Edition) > int64(c.config.Charter.Edition()) {
		return // its certificates may be of an electorate that is not known here yet
	}
	lane.heard = true
	if c.boot != Launch && c.live(nation, s.Mandate) {
		c.resume(nation)
	}
}

// takeHeaderWithoutTime lets a segment of an earlier era count towards ending safe mode, and no more. A ledger that
// was rolled back knows no later era, and the other owners may need it for their majority.
func (c *Computer) takeHeaderWithoutTime(s *msg.Segment) {
	if nation := int(s.Nation); c.safeMode && !c.heard(nation) {
		c.takeHeader(&msg.Segment{
			Nation: s.Nation, Mandate: s.Mandate, Boot: s.Boot, Generation: s.Generation, Edition: s.Edition,
			NoticeId: s.NoticeId, EarlierBootsTo: math.MaxInt64,
		})
		if s.Boot != c.boot {
			c.report(nation)
		}
	}
}

// heard reports whether an owner has shown that it knows of this boot.
func (c *Computer) heard(nation int) bool {
	current, _ := c.mandates.Current(nation, c.config.Satellite)
	return c.boot == Launch || c.owners[nation].lane(current).heard
}

// resume is called when an owner is first heard in this boot. Safe mode ends once a majority has been heard. Every
// certificate was voted by a majority too, and two majorities share a nation, so by then any revocation that a lost
// disk held has been sent again. It takes a majority of every electorate that there has been, since new nations may
// not know what an earlier one voted.
func (c *Computer) resume(newcomer int) {
	resumed := []int{newcomer}
	if c.safeMode {
		resumed = nil
		for nation := range c.owners {
			if _, live := c.mandates.Current(nation, c.config.Satellite); live && c.heard(nation) {
				resumed = append(resumed, nation)
			}
		}
		for number := range c.config.Charter.ElectorateNumber() + 1 {
			electorate := c.config.Charter.Electorate(number)
			if members, _ := slices.BinarySearch(resumed, len(electorate)); members < electorate.Majority() {
				return
			}
		}
		c.safeMode = false
	}
	for _, nation := range resumed {
		mandate, _ := c.mandates.Current(nation, c.config.Satellite)
		c.log(Entry{Event: OwnerResumed, Nation: nation, Mandate: mandate})
	}
}
