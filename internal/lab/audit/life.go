package audit

import (
	"cmp"
	"slices"
	"sort"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// The orders of a nation's last life are judged by every check, like any other's. Those of its former
// lives are lost, or known only from a backup, and are judged here.

// withLives returns a record that has the faults and the votes that its new lives stand for.
func withLives(r *record.Record) *record.Record {
	with := *r
	with.Faults, with.Votes = slices.Clip(r.Faults), slices.Clip(r.Votes)
	for _, life := range r.Lives {
		loss := record.Fault{Do: record.Wipe, From: life.LostAt, To: cmp.Or(life.BegunBy, r.Run.Read), Nations: []int{life.Nation}}
		for replica := range r.Charter.Nations[life.Nation].Replicas {
			loss.Replicas = append(loss.Replicas, replica)
		}
		with.Faults = append(with.Faults, loss)
		for voter := range r.Charter.Nations {
			for mandate := uint32(1); mandate <= life.Mandate; mandate++ {
				motion := record.Motion{Revokes: mandate < life.Mandate, Nation: life.Nation, Mandate: mandate}
				with.Votes = append(with.Votes, record.Vote{Motion: motion, Voter: voter, Sent: life.Proposed})
			}
		}
	}
	return &with
}

// lastLife returns a nation's last, unless it had none, or also came back on old disks without one.
func (e *evidence) lastLife(nation int) (last *record.Life) {
	for i := range e.Lives {
		if life := &e.Lives[i]; life.Nation == nation && (last == nil || life.LostAt > last.LostAt) {
			last = life
		}
	}
	if last == nil || last.BegunBy == 0 || slices.ContainsFunc(e.losses, func(l loss) bool { return l.nation == nation }) {
		return nil
	}
	return last
}

// unrecovered reports whether a nation lost its ledger, and has no new life to be judged by.
func (e *evidence) unrecovered(nation int) bool {
	return e.lostLedger[nation] && e.lastLife(nation) == nil
}

// lostSerial reports whether a serial was given by a ledger that was then lost.
func (e *evidence) lostSerial(nation int, serial uint64) bool {
	if !e.lostLedger[nation] {
		return false
	}
	life := e.lastLife(nation)
	return life == nil || serial < life.FirstSerial
}

// lost reports whether some word on an order came from a ledger that was then lost.
func (e *evidence) lost(s *orderHistory) bool {
	if !e.lostLedger[s.nation] {
		return false
	}
	for l := range e.observations(s) {
		if e.lostSerial(s.nation, l.Serial) {
			return true
		}
	}
	return s.last == nil
}

// newLivesHold wants a restored nation to wait for its partners, its backup's orders to end truly, and
// nothing of a former life to run once its satellite knows of the next, or where that has granted an order.
func newLivesHold(e *evidence, f *Finding) {
	for nation := range e.Charter.Nations {
		if life := e.lastLife(nation); life != nil {
			e.judgeBackup(life, f)
		}
	}
	for _, life := range e.Lives {
		f.Judged++
		if life.BegunBy == 0 {
			f.violate("nation %d lost its ledger at %s, and never began a new life", life.Nation, moment(life.LostAt))
		}
		alone := life.LostAt + restart // from when no other ledger of the nation's can have answered
		for _, earlier := range e.Lives {
			if earlier.Nation == life.Nation && earlier.LostAt <= life.LostAt {
				alone = max(alone, earlier.OldSiteTo)
			}
		}
		for _, s := range e.histories {
			if s.nation == life.Nation && s.sent > alone && s.grantedBy < life.Proposed {
				f.violate("%v was granted by a restored ledger, before any partner had signed for its new life", e.tell(s))
			}
		}
	}
	for _, log := range e.logs {
		granted := map[int]uint32{} // by nation, in this boot
		for _, entry := range log {
			switch {
			case entry.Event == onboard.Booted:
				clear(granted)
			case entry.Event == onboard.MandateGranted:
				granted[entry.Nation] = max(granted[entry.Nation], entry.Mandate)
			case entry.Event == onboard.Executed && entry.Command != nil && e.lastLife(entry.Nation) != nil && e.lostSerial(entry.Nation, entry.Command.Order):
				e.judgeFormerRun(entry, granted[entry.Nation], f)
			}
		}
	}
}

func (e *evidence) judgeFormerRun(entry *onboard.Entry, mandateKnown uint32, f *Finding) {
	f.Judged++
	ran := commandOf(entry)
	if entry.Mandate < mandateKnown {
		f.violate("order %d of a former life of nation %d (%s) ran after its satellite had learned of mandate %d", entry.Command.Order, entry.Nation, e.window(ran), mandateKnown)
	}
	const longestS = 3600
	grants := e.grants[ran.Satellite]
	for _, s := range grants[sort.Search(len(grants), func(i int) bool { return grants[i].last.Start > ran.Start-longestS }):] {
		if s.last.Start >= ran.End() {
			break
		}
		if s.last.End() > ran.Start && (s.nation == entry.Nation || s.freedAfter == never && !e.exposed(s)) {
			f.violate("%v overlaps order %d of a former life of nation %d (%s), which ran", e.tell(s), entry.Command.Order, entry.Nation, e.window(ran))
		}
	}
}

func (e *evidence) judgeBackup(life *record.Life, f *Finding) {
	// An earlier loss may have taken an order away before this backup was made.
	since := -never
	for _, earlier := range e.Lives {
		if earlier.Nation == life.Nation && earlier.LostAt < life.BackupAt {
			since = max(since, earlier.LostAt, earlier.OldSiteTo)
		}
	}
	for _, s := range e.histories {
		if s.nation != life.Nation || s.last == nil || e.unread(s.nation) {
			continue
		}
		saved := slices.IndexFunc(s.exchanges, func(x *record.Exchange) bool { return x.Order != nil && x.Sent > since && x.Answered < life.BackupAt })
		if saved >= 0 && (s.final == nil || s.final.Serial != s.exchanges[saved].Order.Serial) {
			f.violate("%v was saved before the backup, but the new life does not list it", e.tell(s))
		}
		o := s.final
		if o == nil || o.Serial >= life.FirstSerial {
			continue
		}
		f.Judged++
		switch {
		case o.State == record.Executed && (s.ran == nil || commandOf(s.ran) != o.Grant):
			f.violate("%v of the backup was reported executed, but did not run so", e.tell(s))
		case o.State != record.Executed && o.State.Ended() && o.Reason != "no_record" && s.ran != nil:
			f.violate("%v of the backup was reported %s, but ran", e.tell(s), o.State)
		case !o.State.Ended() && e.heardFrom(s.nation, o.Satellite, e.heardFrom(s.nation, o.Satellite, max(life.BegunBy, e.Run.Wall(o.End())))) < e.Run.Read:
			f.violate("%v of the backup could have been ended, but had not at %s", e.tell(s), moment(e.Run.Read))
		}
	}
}
