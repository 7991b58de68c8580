package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) choosePolicy(p *ledger.Policy) {
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: p}}).Err)
}

func (w *world) revokeSecret(secret string) {
	t := access.BootstrapToken(secret)
	t.Revoked = true
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_AddToken{AddToken: t}}).Err)
}

func (w *world) makeToken(by, name, secret string) {
	t := &access.Token{Name: name, Hash: access.BootstrapToken(secret).Hash}
	w.must(w.do(0, &ledger.Command{By: by, Does: &ledger.Command_AddToken{AddToken: t}}).Err)
}

func isRevoked(l *ledger.Ledger, secret string) bool {
	return l.Access().Tokens()[sha256.Sum256([]byte(secret))].GetRevoked()
}

func TestWhatIsReadLateJoinsWhatTheNewLifeHasSet(t *testing.T) {
	w := acquainted(t)
	closeHour := func(hour int64) {
		w.must(w.close(0, &flight.Close{Start: w.start + hour*hourS, End: w.start + (hour+1)*hourS, Reason: fmt.Sprint(hour)}))
	}
	closeHour(1)
	closeHour(2)
	backup := w.nations[0].store.Clone()
	for range 100 { // so that the former life's versions are the higher
		w.tick(0)
	}
	w.must(w.reopen(0, &flight.Reopen{At: w.start + hourS}))
	closeHour(3)
	w.choosePolicy(&ledger.Policy{ReservePercent: 60, RetentionS: 8760 * hourS})
	w.loadOrbit(0, 30, false)
	elsewhere := w.copyOf(0)

	w.restoreMarked(0, backup)
	w.newLife(0)
	w.must(w.reopen(0, &flight.Reopen{At: w.start + 2*hourS}))
	closeHour(4)
	w.choosePolicy(&ledger.Policy{ReservePercent: 5})
	w.loadOrbit(0, 60, false)
	w.takePieces(0, elsewhere)
	w.takePieces(0, elsewhere)
	w.must(w.hear(1, 0, false))
	for n := range 2 {
		var hours []string
		for _, c := range w.nations[n].Closures(msg.Closures_BLACKOUTS) {
			hours = append(hours, c.Reason)
		}
		if w.wantOrbit("in the new life", n, 60); !slices.Equal(hours, []string{"3", "4"}) {
			t.Errorf("nation %d has the hours %v closed", n, hours)
		}
	}
	if p := w.nations[0].Policy(); p.ReservePercent != 5 || p.RetentionS != 8760*hourS {
		t.Errorf("the policy is %v", p)
	}
}

func TestTwoLivesClosuresStayClosedThoughTheyAreTooManyForAList(t *testing.T) {
	w := acquainted(t)
	backup, last := w.nations[0].store.Clone(), w.start+(pilot.MaxClosures+1)*hourS
	for start := w.start + 2*hourS; start <= last; start += hourS {
		w.must(w.close(0, &flight.Close{Start: start, End: start + 600}))
	}
	elsewhere, former := w.copyOf(0), w.nations[0].Closed(0)
	w.restoreMarked(0, backup)
	w.newLife(0)
	w.must(w.close(0, &flight.Close{Start: w.start + hourS, End: w.start + hourS + 600}))
	w.takePieces(0, elsewhere)
	w.must(w.hear(1, 0, false))
	if closed := w.nations[1].Closed(0); former.Minus(closed).Len() > 0 || closed[0].Start != w.start+hourS {
		t.Errorf("a partner has %v closed, and the former life had %v", closed, former)
	}
}

func TestNoOrderIsForgottenWhileAKeeperMayHoldALongerRetention(t *testing.T) {
	for _, unread := range []bool{true, false} {
		w := newWorld(t)
		w.choosePolicy(&ledger.Policy{RetentionS: 24 * hourS})
		refused, due := w.order(0, w.inHour(1, 2*w.charter.Share(0, 0).EnergyJ)), w.start+w.charter.HorizonS+24*hourS
		for w.now < due-2*hourS {
			w.wait(w.now + hourS/2)
		}
		w.restoreMarked(0, w.nations[0].store)
		for w.newLife(0); w.now < due+2*hourS; w.now += hourS / 2 {
			w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Copy: &ledger.CopyProgress{Unread: unread}}}})
		}
		if kept := w.archive(0).Find(refused.Request.Id) != nil; kept != unread {
			t.Errorf("a keeper is unread: %v; the order is kept: %v", unread, kept)
		}
	}
}

func TestTheTokensThatARevokedSecretMadeGoWhenItsRevocationIsRead(t *testing.T) {
	w, secret := newWorld(t), access.BootstrapToken("old").Name
	w.makeToken(secret, "chief", "chief")
	old := w.nations[0].store.Clone()
	w.now++
	w.revokeSecret("old")
	elsewhere := w.copyOf(0)

	w.restore(0, old)
	w.now++
	w.makeToken(secret, "child", "child")
	w.makeToken("child", "grandchild", "grandchild")
	w.makeToken("chief", "desk", "desk")
	w.revokeSecret("old") // which must not hide the earlier revocation
	w.readBack(0, elsewhere)
	for secret, want := range map[string]bool{"old": true, "child": true, "grandchild": true, "chief": false, "desk": false} {
		if isRevoked(w.nations[0].Ledger, secret) != want {
			t.Errorf("%s is revoked: %v", secret, !want)
		}
	}
	w.compareTwins()
}

func TestARevocationThatIsReadLateSparesANewTokenOfTheSameName(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[0].store.Clone()
	w.makeToken("", "desk", "former")
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_RevokeToken{RevokeToken: "desk"}}).Err)
	elsewhere := w.copyOf(0)
	w.restoreMarked(0, backup)
	w.newLife(0)
	w.makeToken("", "desk", "new")
	w.takePieces(0, elsewhere)
	for _, l := range []*ledger.Ledger{w.nations[0].Ledger, w.load(0, w.nations[0].store)} {
		if len(l.Access().Tokens()) != 2 || !isRevoked(l, "former") || isRevoked(l, "new") {
			t.Errorf("the tokens are %v", l.Access().Tokens())
		}
	}
	w.makeToken("desk", "next", "next")
}

func TestTheSecretsThatARestoreEndedStayEndedAfterAFounding(t *testing.T) {
	w := newWorld(t)
	disk := w.nations[0].store.Clone()
	mark := ledger.EndBootstraps(disk, 7, "")
	w.restoreMarked(0, disk)
	w.newLife(0)
	elsewhere, again := w.copyOf(0), w.nations[0].store.Clone()
	w.restore(0, store.NewMemory())
	if w.readBack(0, elsewhere); w.nations[0].Bootstraps().Mark != mark {
		t.Errorf("after a founding the rule is %v", w.nations[0].Bootstraps())
	}
	mark = ledger.EndBootstraps(again, 8, "")
	w.restoreMarked(0, again)
	if w.takePieces(0, elsewhere); w.nations[0].Bootstraps().Mark != mark {
		t.Errorf("after a second restore the rule is %v", w.nations[0].Bootstraps())
	}
}

func TestAnUpgradeGivesTheCopyThePolicyAndTheRevocations(t *testing.T) {
	w := newWorld(t)
	w.choosePolicy(&ledger.Policy{ReservePercent: 60})
	w.revokeSecret("old")
	disk, elsewhere := w.nations[0].store.Clone(), &kept{head: w.copyOf(0).head}
	w.migrateFrom42(disk)
	w.restore(0, store.NewMemory())
	w.readBack(0, elsewhere.catchUp(0, disk))
	if l := w.nations[0].Ledger; l.Policy().ReservePercent != 60 || !isRevoked(l, "old") {
		t.Errorf("the copy gave the policy %v, and the tokens %v", l.Policy(), l.Access().Tokens())
	}
}

func TestANewLifesVersionsAreAboveThoseOfAFormerLifeWhoseTimeWasSet(t *testing.T) {
	w := acquainted(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: w.now, Why: "a test"}}}).Err)
	w.must(w.close(0, new(flight.Close)))
	elsewhere, former := w.copyOf(0), w.nations[0].Revision()
	w.restore(0, store.NewMemory())
	w.now++
	w.readBack(0, elsewhere)
	if w.newLife(0); w.nations[0].Revision() <= former {
		t.Errorf("stations would prefer bookings of version %x to those of %x", former, w.nations[0].Revision())
	}
	w.must(w.reopen(0, new(flight.Reopen)))
	w.restoreMarked(0, w.nations[0].store)
	if w.takePieces(0, elsewhere); len(w.nations[0].Closed(0)) > 0 {
		t.Error("the next recovery brings back the blackout that was lifted")
	}
}

func (w *world) migrateFrom42(disk *store.Memory) {
	totals := ledger.ReadTotals(disk)
	totals.Version, totals.Policy.Version = 42, 0
	disk.Set([]byte("T"), msg.Encode(totals))
	ledger.Migrate(w.charter, 0, disk)
}

// asOfLedger42 strips a copy's closures and elements of their lives and lineages, and its pieces of their versions.
func (k *kept) asOfLedger42() *kept {
	for _, piece := range k.pieces {
		for _, list := range piece.GetRecover().GetRecords().Closures {
			list.Life, list.Earlier = 0, nil
		}
		for _, o := range piece.GetRecover().GetRecords().Orbits {
			o.Life = 0
		}
		piece.GetRecover().GetRecords().Revision = 0
	}
	return k
}

func TestASecondLifesBackupOfLedger42YieldsToItsCopy(t *testing.T) {
	w := acquainted(t)
	w.must(w.close(0, new(flight.Close)))
	w.loadOrbit(0, 30, false)
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	backup := w.nations[0].store.Clone()
	w.must(w.reopen(0, new(flight.Reopen)))
	w.loadOrbit(0, 60, false)
	elsewhere := w.copyOf(0).asOfLedger42()
	w.migrateFrom42(backup)
	w.restoreMarked(0, backup)
	if w.takePieces(0, elsewhere); len(w.nations[0].Closed(0)) > 0 {
		t.Error("the lifted blackout is back")
	}
	w.wantOrbit("after the restore", 0, 60)
}

// twoLivesOfLedger42 returns the pieces of a life whose time was set, and of the next, which changed its blackout and elements. It then empties the disk.
func (w *world) twoLivesOfLedger42() (first, second *kept) {
	const secondEra = 1 << 51
	w.must(w.close(0, new(flight.Close)))
	w.loadOrbit(0, 30, false)
	first = w.copyOf(0).asOfLedger42()
	for _, piece := range first.pieces {
		for _, list := range piece.GetRecover().GetRecords().Closures {
			list.Version += secondEra
		}
		for _, o := range piece.GetRecover().GetRecords().Orbits {
			o.Version += secondEra
		}
	}
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	second = &kept{head: w.copyOf(0).head}
	w.must(w.reopen(0, new(flight.Reopen)))
	w.loadOrbit(0, 60, false)
	second.catchUp(0, w.nations[0].store).asOfLedger42()
	w.restore(0, store.NewMemory())
	return first, second
}

func (w *world) wantSecondLifesSettings() {
	if len(w.nations[0].Closed(0)) > 0 {
		w.t.Fatalf("the lifted blackout is back")
	}
	w.wantOrbit("after the reading", 0, 60)
}

// One holder is sent the first life's pieces again at the end, and another has only the second life's.
func TestTheLaterOfTwoLivesOfLedger42CountsThoughItHadLostTheEra(t *testing.T) {
	w := acquainted(t)
	first, second := w.twoLivesOfLedger42()
	w.readBack(0, &kept{head: second.head, pieces: slices.Concat(asRead(first.pieces, second.pieces, first.pieces), asRead(second.pieces))})
	w.wantSecondLifesSettings()
}

func TestTheLaterOfTwoLivesOfLedger42CountsThoughNoHolderHasBoth(t *testing.T) {
	if knownbug.Open(t, 655, `the lifted blackout is back`) {
		return
	}
	w := acquainted(t)
	first, second := w.twoLivesOfLedger42()
	w.readBack(0, &kept{head: second.head, pieces: slices.Concat(asRead(first.pieces), asRead(second.pieces))})
	w.wantSecondLifesSettings()
}

// asRead returns some pieces as a ledger is given them by one holder, which has them in that order.
func asRead(runs ...[]*ledger.Command) (read []*ledger.Command) {
	var order ledger.HoldersOrder
	for _, piece := range slices.Concat(runs...) {
		piece = proto.CloneOf(piece)
		order.Mend(piece.GetRecover().GetRecords())
		read = append(read, piece)
	}
	return read
}

func TestAPartThatTheNewLifeHasSetStandsThoughItDidNotChange(t *testing.T) {
	for name, commands := range map[string][]*ledger.Policy{
		"set again":    {{RefusedPartners: []int32{2}, Sets: []ledger.Policy_Part{ledger.Policy_BARRED_PARTNERS}}},
		"changed back": {{RefusedPartners: []int32{1}}, {RefusedPartners: []int32{2}}},
	} {
		w := acquainted(t)
		w.choosePolicy(&ledger.Policy{RefusedPartners: []int32{2}})
		backup := w.nations[0].store.Clone()
		w.choosePolicy(&ledger.Policy{ReservePercent: 30})
		elsewhere := w.copyOf(0)
		w.restoreMarked(0, backup)
		w.newLife(0)
		for _, p := range commands {
			w.choosePolicy(p)
		}
		w.takePieces(0, elsewhere)
		if p := w.nations[0].Policy(); p.ReservePercent != 30 || !slices.Equal(p.RefusedPartners, []int32{2}) {
			t.Errorf("%s: the policy is %v", name, p)
		}
	}
}
