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

// A satellite does what package satellite does around its Computer.
type satellite struct {
	process
	config    onboard.Config
	flight    *orbit.Flight
	disk      onboard.Disk
	boot      uint64
	bootSkewS int64
	edition   int // by its log
	computer  *onboard.Computer

	loaded       map[loading]bool
	knownAtBoot  [][]*escrow.Ruling // by nation
	afterNextRun func()

	// All that ever went over the air, for stations to replay.
	segments []*msg.Signed
	reports  []onboard.Report
	decoys   map[int][]onboard.Report // by nation, to be sent down in place of its next replies
}

type loading struct {
	boot   uint64
	nation int
	serial uint64
}

func (w *world) launch(config onboard.Config) *satellite {
	s := &satellite{process: process{world: w, index: config.Satellite}, config: config, disk: onboard.Disk{}, loaded: map[loading]bool{}}
	s.flight = w.record.Run.Truth.Flight(config.Charter, s.index)
	s.config.Flight = func(t int64) *orbit.Propagator { return s.flight.At(t) }
	s.start(onboard.Launch)
	w.every(beat, s.whileUp(s.advance))
	return s
}

func (s *satellite) start(boot uint64) {
	computer, out, err := onboard.Boot(s.config, boot, s.clock(), maps.Clone(s.disk))
	must(err)
	s.down, s.boot, s.bootSkewS, s.computer = false, boot, s.skewS, computer
	s.knownAtBoot = nil
	for _, n := range s.nations {
		if s.knownAtBoot = append(s.knownAtBoot, nil); n.knows(s.index) {
			s.knownAtBoot[n.index] = n.twin.Mandates().Rulings(s.index)
		}
	}
	s.carryOut(out)
}

// moment has a grace of two wall seconds, as in a real satellite's process.
func (s *satellite) moment() onboard.Moment {
	return onboard.Moment{Now: s.clock(), SetS: s.skewS - s.bootSkewS, GraceS: 2 * s.secondS()}
}

func (s *satellite) advance() { s.carryOut(s.computer.Advance(s.moment())) }

func (s *satellite) hail() []onboard.Report { return s.carryOut(s.computer.Hail(s.moment())) }

func (s *satellite) receive(segment *msg.Signed) []onboard.Report {
	out := s.computer.Receive(s.moment(), segment)
	reports := s.carryOut(out)
	if s.lifelike {
		return reports
	}
	s.checkRulingsAreBack(segment, out.Log)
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
		if entry.Event == onboard.Booted || entry.Event == onboard.EditionTaken {
			s.edition = entry.Edition
		}
		if entry.Event == onboard.Loaded && !s.lifelike {
			s.loaded[loading{s.boot, entry.Nation, entry.Command.Order}] = true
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
	if !s.lifelike {
		s.reports = append(s.reports, out.Reports...)
	}
	return out.Reports
}

// checkRulingsAreBack checks that safe mode does its job: once it has had an owner's segment for this boot, the
// satellite has each ruling that the owner knew of. A segment with only the first of the charter's changes doesn't
// count, and then the owner must not resume.
func (s *satellite) checkRulingsAreBack(signed *msg.Signed, log []onboard.Entry) {
	segment, err := msg.DecodeSegment(signed)
	must(err)
	if segment.Boot == s.boot && int(segment.Edition) <= s.edition {
		s.requireRulingsOf(int(segment.Nation), segment.Mandate)
	}
	for _, entry := range log {
		if entry.Event == onboard.OwnerResumed {
			s.requireRulingsOf(entry.Nation, entry.Mandate)
		}
	}
}

func (s *satellite) requireRulingsOf(nation int, mandate uint32) {
	if s.formerMandate(nation, mandate) {
		return // an old site never knew what the new life does, which must still bring it
	}
	if s.boot == onboard.Launch || nation >= len(s.knownAtBoot) || len(s.knownAtBoot[nation]) == 0 {
		return
	}
	saved := bytes.Join(slices.Collect(maps.Values(s.disk)), nil)
	for _, ruling := range s.knownAtBoot[nation] {
		if s.reborn(nation, int(ruling.Motion.Nation)) && s.nations[nation].twin.Mandates().Closed(ruling.Motion) {
			continue // a lost ledger kept that from being upheld. No satellite would take it now
		}
		if !bytes.Contains(saved, msg.Encode(ruling.Motion)) && s.intact(nation) {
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
	// A giver's new mandate may have disowned the deed.
	slewS := s.config.Charter.Satellites[s.index].SlewS
	if seconds.LengthS <= slewS || n.keys[string(key)] == nil || n.index == applied.Nation && mandate != applied.Mandate {
		return
	}
	segment := s.accord.Sign(n.keys[string(key)], &msg.Segment{
		Nation: int32(n.index), Mandate: mandate, Satellite: int32(s.index), Commands: []*msg.Command{{
			Order: math.MaxUint32, Mandate: mandate, Start: seconds.Start + slewS, DurationS: seconds.LengthS - slewS,
			Epochs: []*msg.Stretch{{LengthS: seconds.LengthS, Epoch: seconds.Epoch - 1}},
		}},
	})
	double, _, err := onboard.Boot(s.config, onboard.Launch, s.clock(), maps.Clone(s.disk))
	must(err)
	for _, entry := range double.Receive(onboard.Moment{Now: s.clock()}, segment).Log {
		if entry.Event == onboard.Loaded {
			s.fail("stale_never_runs", "at %v satellite %d took nation %d's command for %+v at the epoch before", s.now, s.index, n.index, seconds)
		} else if entry.Reason == msg.Reason_STALE_EPOCH.Word() {
			s.Tally["stale commands refused"]++
		}
	}
}
