package onboard

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"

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
	if err := c.receive(signed); err != nil && c.rejections.take(1, c.watch.uptimeS) {
		c.log(Entry{Event: Rejected, Nation: escrow.Nobody, Detail: err.Error()})
	}
	c.steer()
	return c.flush()
}

func (c *Computer) receive(signed *msg.Signed) error {
	s, err := msg.DecodeSegment(signed)
	if err != nil {
		return err
	}
	nation := int(s.Nation)
	if nation < 0 || nation >= len(c.owners) {
		return fmt.Errorf("the charter has no nation %d", nation)
	}
	if int(s.Satellite) != c.config.Satellite {
		return fmt.Errorf("the segment is for satellite %d", s.Satellite)
	}

	// Certificates speak for themselves, and one may hold the segment's key.
	c.takeCertificates(s.Certificates)
	err = c.accord.Open(signed, new(msg.Segment), func() (ed25519.PublicKey, error) {
		return c.mandates.Signer(nation, c.config.Satellite, s.Mandate, signed, s)
	})
	if errors.Is(err, escrow.ErrUnknownMandate) {
		c.report(nation) // which shows the owner what certificates are missing
	}
	if err != nil {
		return fmt.Errorf("in the name of nation %d, mandate %d: %w", nation, s.Mandate, err)
	}
	targets, err := c.targets(s)
	if err != nil {
		return fmt.Errorf("from nation %d: %w", nation, err)
	}

	lead, disputedS := c.lead(nation), c.currentLane(nation).dispute.fromS
	c.listen(s) // first, since the time may go back, and with it the hours whose deeds matter

	// Deeds are taken only under a live mandate. An ended mandate's commands won't run, and a
	// thief of its key could bring deeds that it has signed under old numbers.
	incomplete := c.live(nation, s.Mandate) && c.takeDeeds(s.Deeds)
	// Nor are commands taken from an earlier era. An earlier boot may have run them by that era's time,
	// which the owner's later word on such boots leaves out.
	if c.adopted(nation, s.Mandate) {
		// To refuse the old key's commands would end their orders. The owner is asked for them under its new key.
		c.owners[nation].putOff = true
	} else if s.Boot == c.boot && s.Era == c.owners[nation].lane(s.Mandate).era {
		c.takeGiven(s)
		c.takeCommands(s, targets, incomplete)
		if len(s.Commands) > 0 && c.mayGoBack() {
			c.owners[nation].putOff = true
		}
	}
	if len(c.owners[nation].receipts) > 0 || s.Boot != c.boot || !c.live(nation, s.Mandate) || len(s.Certificates) > 0 ||
		c.wantsTime(nation) || c.lead(nation) != lead || s.Era < c.currentLane(nation).era || c.misinformed(nation) {
		c.report(nation)
	}
	disputed := c.currentLane(nation).dispute.fromS != disputedS
	for other := range c.owners {
		if c.wantsCommands(other) || disputed && other != nation && c.awaitedInDispute(other) {
			c.report(other)
		}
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
	if s.SealedBytes() > (len(s.Commands)+1)*maxTargetBytes {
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

// listen takes in the parts of a segment that are not commands: the owner's time and
// generation, the receipts that it confirms, and whether it knows of this boot.
func (c *Computer) listen(s *msg.Segment) {
	nation := int(s.Nation)
	owner := &c.owners[nation]
	current, live := c.mandates.Current(nation, c.config.Satellite)
	superseded := live && s.Mandate != current // its key may be in a thief's hands

	if !superseded {
		owner.generation = max(owner.generation, s.Generation)
	}
	c.takeTime(s)
	c.keepTime()
	owner.knowsRulings = live && !superseded
	if owner.knowsRulings {
		c.takeBlackouts(nation, s.Mandate, s.Blackouts)
		c.takeMemos(s.BlackoutsMemos)
		c.takeTestimonies(s)
		c.awaitWitnesses(nation, s.WitnessesAwaited)
		owner.blackoutsSeen, owner.safeModeSeen = s.BlackoutsSeen, s.SafeModeSeen
		c.lastWritten = max(c.lastWritten, min(s.Written, c.notBefore()))
	}
	if s.Boot != c.boot {
		return
	}
	if !superseded {
		c.confirm(owner, s.Mandate, s.ReceiptsThrough)
	}
	lane := owner.lane(s.Mandate)
	if s.Era > lane.strandedEra {
		lane.strandedEra = s.Era
		c.strand(lane, s.Written+c.config.Charter.HorizonS)
	}
	earlierBootsTo := cmp.Or(s.EarlierBootsTo, s.Written+msg.LeastLeewayS) // if the owner doesn't say, all that it has vouched for may have run
	if lane.heard {
		earlierBootsTo = min(lane.earlierBootsTo, earlierBootsTo)
	}
	lane.heard, lane.earlierBootsTo, lane.openVotes = true, earlierBootsTo, s.OpenVotes
	c.dropClockErrors()
	c.settleDisputes()
	c.resume()
}
