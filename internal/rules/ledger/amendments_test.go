package ledger_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// rule has all three nations carry an amendment, and some of them hear of it.
func (w *world) rule(text *msg.Amendment, hearers ...int) {
	c, keys := w.nations[hearers[0]].Charter(), slices.Clone(w.keys.Nations)
	for n := range keys {
		keys[n] = w.private(n, c.Nations[n].Key)
	}
	minutes := &msg.Minutes{Rulings: [][]byte{amend.Enact(c, text, keys)}}
	for _, n := range hearers {
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Minutes{Minutes: minutes}}).Err)
	}
}

func (w *world) admission(proposer int) *msg.Amendment {
	key, _ := charter.NewKey()
	replicaKey, _ := charter.NewKey()
	return &msg.Amendment{Lapses: w.now + amend.LifeS, Subject: &msg.Amendment_AdmitNation{AdmitNation: &msg.AdmitNation{
		Succession: w.nations[proposer].Mandates().Succession(), Name: fmt.Sprintf("Newcomer %x", key[:4]), Key: key,
		Replicas: []*msg.AdmitNation_Replica{{Key: replicaKey}},
	}}}
}

func (w *world) orderAt(n int, id string, notBefore int64) *ledger.Order {
	request := &ledger.Request{Id: id, DurationS: 5, EnergyJ: 1, StorageMb: 1, NotBefore: notBefore}
	result := w.do(n, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
	w.must(result.Err)
	return result.Order
}

func TestARetiredSatellitesOrdersEndTruly(t *testing.T) {
	w := newWorld(t)
	for n := range w.nations {
		w.orderAt(n, "soon", w.now+2*hourS)
		w.orderAt(n, "far", w.now+9*hourS)
		w.pass(n)
	}
	ends := func(n int) (endings []string) {
		for _, o := range w.orders(n) {
			endings = append(endings, o.Request.Id+" "+o.State.Word()+" "+o.Reason.Word())
		}
		slices.Sort(endings)
		return endings
	}
	check := func(when string, n int, want ...string) {
		if got := ends(n); !slices.Equal(got, want) {
			t.Errorf("%s, nation %d has %q, want %q", when, n, got, want)
		}
	}
	w.rule(&msg.Amendment{Subject: &msg.Amendment_RetireSatellite{RetireSatellite: new(msg.RetireSatellite)}}, 0, 1)
	check("before the satellite has heard", 0, "far expired retired", "soon on_board ")
	w.pass(0)
	w.pass(2)
	check("once it has", 0, "far expired retired", "soon expired retired")
	check("cut off", 2, "far held ", "soon expired retired")
	w.wait(w.now + 2*hourS + hourS/2)
	check("with no word, soon after the window", 1, "far expired retired", "soon on_board ")
	w.wait(w.now + hourS)
	check("with no word for an hour", 1, "far expired retired", "soon expired no_record")
	w.compareTwins()
}

func TestAProposerCannotUseUpANationsMandates(t *testing.T) {
	w := newWorld(t)
	replace := w.nations[1].KeyChange(2, laterKey.Public().(ed25519.PublicKey), 0)
	text := &msg.Amendment{Lapses: w.now + amend.LifeS, Subject: &msg.Amendment_ReplaceKey{ReplaceKey: replace}}
	w.must(w.signText(0, text))
	if replace.Mandate = 1<<31 - 1; w.signText(0, text) == nil {
		t.Error("a nation signed for the last mandate that there can be")
	}
}

// A nation's time also leaps if it is down for a day, or first runs a day after the charter's start.
func TestALeapOfTheTimeKeepsNoRetiredSatellitesOrderOpen(t *testing.T) {
	w := newWorld(t)
	w.orderAt(1, "sealed", w.now+2*hourS)
	w.pass(1)
	w.rule(&msg.Amendment{Subject: &msg.Amendment_RetireSatellite{RetireSatellite: new(msg.RetireSatellite)}}, 0, 1)
	w.now += 24 * hourS
	w.tick(1)
	if o := w.orders(1)[0]; o.Reason != msg.Reason_NO_RECORD {
		t.Errorf("a day after its window the order is %v", o.State)
	}
}

func TestAReplacedKeyHasNoSayAndWhatHadCarriedStands(t *testing.T) {
	w := newWorld(t)
	revocation := w.motion(msg.Motion_REVOKE, 1, 0)
	w.carry(revocation)
	pending := &msg.Motion{Kind: msg.Motion_APPOINT, Nation: 2, Mandate: 2}
	w.voteFor(1, pending)
	stale := w.admission(1)
	w.rule(&msg.Amendment{Subject: &msg.Amendment_ReplaceKey{ReplaceKey: w.nations[1].KeyChange(2, laterKey.Public().(ed25519.PublicKey), 0)}}, 0, 1, 2)

	l := w.nations[1]
	thiefs := func(motion *msg.Motion) error {
		vote := w.accord.Sign(w.keys.Nations[2], &msg.Vote{Motion: motion, Voter: 2, LastHour: (w.now + w.charter.HorizonS) / hourS})
		return w.do(1, &ledger.Command{Does: &ledger.Command_PartnerVote{PartnerVote: vote}}).Err
	}
	w.must(thiefs(pending))
	if err := thiefs(&msg.Motion{Nation: 1, Mandate: 1, Electorate: 1}); !errors.Is(err, msg.ErrForged) || len(l.Motions()) != 1 {
		t.Errorf("after the thief's votes there are %d motions, and %v", len(l.Motions()), err)
	}
	if err := l.CheckAmendment(stale); !errors.Is(err, amend.ErrConflict) {
		t.Errorf("an admission that was written earlier: %v", err)
	}
	if owed := l.OwedMotions(); len(owed) != 1 || owed[0].Kind != msg.Motion_GRANT || owed[0].Mandate != 2 {
		t.Fatalf("it owes votes for %v", owed)
	}
	grant := l.OwedMotions()[0]
	w.voteFor(1, grant)
	w.voteFor(0, grant)
	w.must(w.hear(1, 0, false))
	if mandate, _ := l.Mandates().Current(2, 0); mandate != 2 || len(l.OwedMotions()) > 0 {
		t.Errorf("the nation has mandate %d, and %v is still owed", mandate, l.OwedMotions())
	}

	appointment := &msg.Motion{Kind: msg.Motion_APPOINT, Nation: 2, Mandate: 2, Electorate: 1}
	w.voteFor(1, appointment)
	w.voteFor(0, appointment)
	w.must(w.hear(1, 0, false))
	if keys := l.Mandates().PilotKeys(2, 0, 2); len(keys) != 1 || !keys[0].Equal(laterKey.Public()) || len(l.OwedMotions()) > 0 {
		t.Errorf("under a later appointment it may sign with %x", keys)
	}

	forgetful := w.admission(1)
	forgetful.GetAdmitNation().Succession.Upheld = nil
	if l.CheckAmendment(forgetful) == nil {
		t.Error("it would sign an admission that undoes the revocation")
	}
	w.rule(w.admission(1), 0, 1, 2)
	forged := new(msg.Certificate)
	for voter := 1; voter < nations; voter++ {
		forged.Votes = append(forged.Votes, w.accord.Sign(w.keys.Nations[voter], &msg.Vote{Motion: pending, Voter: int32(voter)}))
	}
	if err := w.do(1, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: forged}}).Err; !errors.Is(err, escrow.ErrElectorate) {
		t.Errorf("a new certificate of a closed electorate: %v", err)
	}
	w.reboot(onboard.Disk{})
	var revoked bool
	w.onEntry = func(e onboard.Entry) { revoked = revoked || e.Event == onboard.MandateRevoked }
	for range 4 {
		w.pass(1)
	}
	if _, live := l.Mandates().Current(0, 0); live || !revoked || w.satellite.Charter().Edition() != 2 {
		t.Errorf("live in the ledger: %v; revoked on board: %v, by edition %d", live, revoked, w.satellite.Charter().Edition())
	}
	if w.reboot(w.disk); w.satellite.Charter().Edition() != 2 {
		t.Error("the satellite did not keep its edition")
	}
	w.compareTwins()
}

// Two nations may hold one ruling with different assents, and a newcomer's replicas may start from the exports of both.
func TestANewcomersReplicasAgreeWhoseverExportEachStartedFrom(t *testing.T) {
	w := newWorld(t)
	one, other := amend.Enact(w.charter, w.admission(0), w.keys.Nations), new(msg.Ruling)
	w.must(other.UnmarshalVT(one))
	slices.Reverse(other.Assents)
	var checksums []string
	for _, ruling := range [][]byte{one, msg.Encode(other)} {
		export, err := amend.Adopt(w.charter, ruling)
		w.must(err)
		disk := store.NewMemory()
		l, err := ledger.Load(export, nations, disk)
		w.must(err)
		var last *ledger.Outcome
		for now := w.now; now < w.now+2*dayS; now += hourS {
			last = l.Apply(disk, &ledger.Batch{Now: now, Commands: []*ledger.Command{{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}}}})
		}
		checksums = append(checksums, fmt.Sprintf("%x", last.Checksum))
	}
	if checksums[0] == "" || checksums[0] != checksums[1] {
		t.Errorf("their checksums are %q", checksums)
	}
}

// The twin loads itself afresh under each edition, where the other replica grows.
func TestALedgerThatGrowsIsAsOneThatIsLoadedAgain(t *testing.T) {
	w := newWorld(t)
	hour := w.now/hourS + 2
	w.must(w.give(1, &ledger.Give{Id: "a", Receiver: 0, Hour: hour, Seconds: 60, EnergyJ: 100}).Err)
	w.orderAt(1, "before", hour*hourS)
	w.rule(w.admission(0), 0, 1, 2)
	s := w.charter.Satellites[0]
	s.Name, s.Shares = "Tern", []int64{0, 1, 0, 1}
	s.Key, _ = charter.NewKey()
	w.rule(&msg.Amendment{Subject: &msg.Amendment_AddSatellite{AddSatellite: amend.PackSatellite(s)}}, 0, 1, 2)
	if rulings := w.nations[1].Draft(1, w.contact()).Segment.Rulings; len(rulings) > 0 {
		t.Errorf("a new satellite is sent %d rulings that it was launched with", len(rulings))
	}
	for satellite := range int32(2) {
		w.must(w.give(1, &ledger.Give{Id: fmt.Sprint(satellite), Receiver: 3, Satellite: satellite, Hour: hour, Seconds: 60, EnergyJ: 100}).Err)
	}
	w.orderAt(1, "after", hour*hourS)
	w.pass(1)
	w.wait(w.now + 4*hourS)
	w.pass(1)
	for _, o := range w.orders(1) {
		if o.State != msg.State_EXECUTED {
			t.Errorf("%s is %v %v", o.Request.Id, o.State, o.Reason)
		}
	}
	w.compareTwins()
}

// Nobody else hears of the certificate before its electorate is closed, so no ruling upholds it.
func TestARevocationThatNoRulingUpholdsStandsWhereItIsHeld(t *testing.T) {
	w := newWorld(t)
	revocation := w.motion(msg.Motion_REVOKE, 1, 0)
	w.voteFor(1, revocation)
	w.voteFor(2, revocation)
	w.must(w.hear(1, 2, false))
	w.pass(1)
	w.keys = &charter.Keyring{Nations: slices.Clone(w.keys.Nations), Satellites: w.keys.Satellites} // other tests share the first
	for nation := 1; nation < nations; nation++ {
		key, private := charter.NewKey()
		w.rule(&msg.Amendment{Subject: &msg.Amendment_ReplaceKey{ReplaceKey: w.nations[0].KeyChange(nation, key, 0)}}, 0, 1)
		w.keys.Nations[nation] = private
	}
	if _, live := w.nations[1].Mandates().Current(0, 0); live {
		t.Error("the ledger gave the mandate back")
	}
	for _, when := range []string{"as it heard the rulings", "after a restart"} {
		order := w.orderAt(0, when[:2], w.now+hourS)
		w.pass(0)
		w.pass(0)
		if order = w.orders(0)[order.Serial-1]; w.satellite.Charter().Edition() != 2 || order.State == msg.State_ON_BOARD {
			t.Errorf("%s, the satellite has edition %d and the revoked nation's order is %v", when, w.satellite.Charter().Edition(), order.State)
		}
		w.reboot(w.disk)
	}
	if held := w.nations[1].Draft(0, w.contact()).Segment.Certificates; len(held) > 0 {
		t.Error("a certificate that no satellite would take is sent up")
	}
	w.compareTwins()
}

func TestNoNumberOfCarriedMotionsBlocksTheNextElectorate(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("the twins check every vote again after each batch; set BOREAL_LONG=1")
	}
	w := newWorld(t)
	const motions = 2*amend.MaxUpheld + 9
	for appointment := range uint32(motions) {
		w.carry(&msg.Motion{Kind: msg.Motion_APPOINT, Mandate: 2 + appointment})
	}
	w.rule(w.admission(0), 0)
	l := w.nations[0]
	unknown := &msg.Amendment_Uphold{Uphold: &msg.Succession{Electorate: 1, Upheld: [][]byte{make([]byte, len(msg.Digest{}))}}}
	if l.CheckAmendment(&msg.Amendment{Lapses: w.now + amend.LifeS, Subject: unknown}) == nil {
		t.Error("it would uphold a motion that it doesn't know to have carried")
	}
	for range 2 {
		if err := l.CheckAmendment(w.admission(0)); err == nil || !strings.Contains(err.Error(), "only upholds") {
			t.Fatalf("with too many motions: %v", err)
		}
		text := &msg.Amendment{Lapses: w.now + amend.LifeS, Subject: &msg.Amendment_Uphold{Uphold: l.Upholding()}}
		w.must(l.CheckAmendment(text))
		w.rule(text, 0)
	}
	w.must(l.CheckAmendment(w.admission(0)))
	w.rule(w.admission(0), 0)
	if upheld := len(l.Charter().Upheld); upheld != motions {
		t.Errorf("%d of %d motions are upheld", upheld, motions)
	}
	w.compareTwins()
}

// Nation 1 never sees the grant of nation 0's second mandate.
func TestADeedIsOrphanedOnceItsMandatesCertificateCanNoLongerBeTaken(t *testing.T) {
	w := newWorld(t)
	w.keys = &charter.Keyring{Nations: slices.Clone(w.keys.Nations), Satellites: w.keys.Satellites}
	replaceKey := func() {
		key, private := charter.NewKey()
		w.rule(&msg.Amendment{Subject: &msg.Amendment_ReplaceKey{ReplaceKey: w.nations[1].KeyChange(0, key, 0)}}, 1, 2)
		w.keys.Nations[0] = private
	}
	d := &escrow.Deed{ID: escrow.DeedID{Mandate: 2, Number: charter.NumbersPerKey + 1}, Hour: w.now/hourS + 9}
	orphaned := func() bool { return w.nations[1].Mandates().Orphaned(d, w.now/hourS) }
	replaceKey()
	replaceKey()
	grant := w.nations[1].OwedMotions()[0]
	w.voteFor(1, grant)
	w.voteFor(2, grant)
	if w.must(w.hear(1, 2, false)); orphaned() {
		t.Error("it is given up while votes of its electorate are still taken")
	}
	if replaceKey(); !orphaned() {
		t.Error("it is still waited for")
	}
}
