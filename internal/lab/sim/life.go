package sim

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// FirstRecoverySeed is the first seed in which a nation also loses all its disks, and is granted a new life.
const FirstRecoverySeed = 5 << 50

func (w *world) recovers() bool { return w.Seed>>50 == FirstRecoverySeed>>50 && !w.Physical }

// planRecovery has one nation lose its ledger, and now and then the next one too.
func (w *world) planRecovery() {
	if !w.recovers() {
		return
	}
	n := pick(w, w.desks.greedy, pick(w, w.nations...))
	w.after(w.between(opening, w.closing/2), func() {
		backup, at := n.disk.Clone(), w.now
		for range pick(w, 1, 1, 2) {
			w.after(w.between(0, hour), func() {
				if w.chance(0.3) {
					n.loseLedger(store.NewMemory(), 0)
				} else {
					n.loseLedger(backup.Clone(), at)
				}
			})
		}
	})
}

// loseLedger restores a nation from a backup. Its old site may be alive after all.
func (n *nation) loseLedger(backup *store.Memory, backupAt time.Duration) {
	if n.now > n.closing-hour/2 {
		return
	}
	if n.down || n.atNextWork != nil || n.twin.Dormant() {
		n.after(time.Second, func() { n.loseLedger(backup, backupAt) })
		return
	}
	n.crash()
	n.compareWithTwin()
	life := record.Life{Nation: n.index, BackupAt: backupAt, LostAt: n.now, Proposed: n.now + n.between(0, longestVote)}
	if n.chance(0.5) {
		life.OldSiteTo = min(n.now+n.between(hour/4, 2*hour), n.closing)
		n.keepOldSite(life.OldSiteTo)
	}
	n.record.Lives = append(n.record.Lives, life)
	n.Tally["ledgers lost"]++
	for _, s := range n.satellites {
		if n.index < len(s.knownAtBoot) {
			s.knownAtBoot[n.index] = nil
		}
	}
	n.tell("nation %d loses its ledger: %+v", n.index, life)

	key, export := n.newKey(), chartersync.All(n.twin.Charter())
	n.keys[string(public(key))] = key
	ledger.Restore(backup, public(key))
	maps.DeleteFunc(n.campaigns, func(id string, _ bool) bool { return ledger.Archive{Reader: backup}.FindCampaign(id) == nil })
	n.disk, n.twinDisk, n.mirrorDisk = backup, backup.Clone(), store.NewMemory()
	n.twin = n.load(n.twinDisk)
	n.after(time.Second, func() {
		n.start()
		n.Tally["restores from nothing"] += count(backupAt == 0)
		n.apply(msg.Encode(&ledger.Batch{Commands: []*ledger.Command{{Does: &ledger.Command_Changes{Changes: export}}}}))
	})
	n.after(life.Proposed-n.now, func() { n.askForLife(public(key)) })
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// askForLife proposes a new life until that has carried, since another change of the electorate may come first.
func (n *nation) askForLife(key ed25519.PublicKey) {
	proposer := pick(n.world, n.partners()...)
	if own := proposer.twin.Charter().Nations[n.index]; own.KeyOf(own.Life).Equal(key) {
		return
	}
	replace := proposer.twin.KeyChange(n.index, key, proposer.lastDeedOf(n))
	replace.NewLife = true
	text := &msg.Amendment{Lapses: n.mission() + amend.LifeS/2, Subject: &msg.Amendment_ReplaceKey{ReplaceKey: replace}}
	for _, signer := range n.nations {
		if signer != n || n.charter.Quorum() == len(n.nations) {
			n.after(n.between(0, time.Second), func() { signer.sign(text) })
		}
	}
	// Where all must sign, a text whose signature was lost holds up the rest until it is signed again.
	for _, p := range proposer.twin.Council().Proposals() {
		if p.Signatures[n.index] != nil && p.Conflict == nil && n.charter.Quorum() == len(n.nations) {
			n.sign(p.Amendment)
		}
	}
	n.after(hour/3, func() { n.askForLife(key) })
}

// keepOldSite keeps the nation's present ledger running as an old site, for its desks and its own stations. No
// partner reaches it, so it never hears of the new life.
func (n *nation) keepOldSite(until time.Duration) {
	old := &nation{
		process: process{world: n.world, index: n.index}, firstCharter: n.firstCharter, isOldSite: true, keys: maps.Clone(n.keys),
		disk: n.disk, twinDisk: n.twinDisk, twin: n.twin, mirrorDisk: n.mirrorDisk,
		timetables: map[int64]*msg.Timetable{}, added: map[record.Contact]time.Duration{},
		campaigns: map[string]bool{}, cancelled: map[string]bool{}, rulingsSeen: maps.Clone(n.rulingsSeen),
		asks: slices.Clone(n.asks),
	}
	old.start()
	n.oldSites = append(n.oldSites, old)
	n.Tally["old sites alive"]++
	n.every(beat, old.whileUp(old.callStations))
	n.every(beat, old.whileUp(old.compareClocks))
	for range 20 {
		// Its desks stop in time to have their answers.
		n.after(n.between(0, max(until-n.now-longestCall, 0)), func() {
			r, sightings := old.drawRequest(n.newID(), n.desks)
			x := record.Exchange{Verb: record.Submit, Nation: n.index, ID: r.Id, Request: requestOf(r), Due: n.now, Ready: n.now, Sent: n.now}
			old.submit(&ledger.Submit{Request: r, Sightings: sightings}, func(result ledger.Result) {
				x.Status, x.Order = old.answerOf(result)
				x.Answered = n.now
				if x.Order != nil { // the auditor would hold its other answers against the new life
					n.record.Exchanges = append(n.record.Exchanges, x)
				}
			})
		})
	}
	n.after(until-n.now, old.crash)
}

const longestCall = 2 * time.Second

// noteLife completes the record of a new life, once that has begun.
func (n *nation) noteLife() {
	for i := range n.record.Lives {
		if life := &n.record.Lives[i]; life.Nation == n.index && life.BegunBy == 0 && !n.isOldSite && !n.ledger.Dormant() {
			begun := n.ledger.Life()
			life.BegunBy, life.Mandate, life.FirstSerial = n.now, begun.Mandate, begun.FirstSerial
			n.tell("nation %d begins a new life: %+v", n.index, *begun)
		}
	}
}

// reborn reports whether any of some nations has lost a ledger.
func (w *world) reborn(nations ...int) bool {
	return slices.ContainsFunc(w.record.Lives, func(life record.Life) bool { return slices.Contains(nations, life.Nation) })
}

// formerMandate reports whether a mandate is of a life that a nation has lost.
func (w *world) formerMandate(nation int, mandate uint32) bool {
	return slices.ContainsFunc(w.record.Lives, func(life record.Life) bool {
		return life.Nation == nation && (life.BegunBy == 0 || mandate < life.Mandate)
	})
}

// former reports whether a serial or a deed's number is of one of a nation's former lives.
func (n *nation) former(number uint64) bool {
	return n.isOldSite || n.twin.Charter().Nations[n.index].OfFormerLife(number) || n.twin.Dormant()
}

// checkLife checks that a new life has its whole share back in the end, and that partners have its logs.
func (n *nation) checkLife() {
	if !n.reborn(n.index) {
		return
	}
	// The vote may have been in this very hour, and voters' clocks may be ahead. The ledger is believed only that far.
	const votesAheadHours = 24
	horizon := n.hour() + n.charter.HorizonS/escrow.HourS
	farthest := min(max(horizon, n.ledger.Life().FrozenUntil/escrow.HourS), horizon+1+votesAheadHours)
	for satellite := range n.satellites {
		if slot := (escrow.Slot{Satellite: satellite, Hour: farthest}); n.ledger.Frozen(slot) {
			n.fail("comes_to_rest", "nation %d still can't use its share of %+v", n.index, slot)
		}
	}
	for _, partner := range n.partners() {
		f := feed{n.index, msg.Log_CLAIMS}
		if head := chain.Log(f).Head(partner.copyOf(f)); partner.position(f) < max(n.claimsAtRest, chain.Log(f).Offset(n.ledger.Charter())) || chain.Log(f).Lost(n.disk, n.ledger.Charter(), head) {
			n.fail("comes_to_rest", "nation %d has the claims of the new life of nation %d to %d, of %d", partner.index, n.index, partner.position(f), n.claimsAtRest)
		}
	}
	for o := range n.archive().Orders(ledger.Listing{}) {
		switch {
		case n.former(o.Serial) && o.History[len(o.History)-1].At > n.ledger.Life().BackupAt:
			n.Tally["orders of a backup "+o.State.Word()+" "+o.Reason.Word()]++
		case o.State == msg.State_EXECUTED && !n.former(o.Serial) && o.Start < n.ledger.Life().FrozenUntil:
			n.Tally[map[bool]string{true: "new lives' orders on loans", false: "new lives' orders on proof"}[o.Borrowed]]++
		}
	}
}
