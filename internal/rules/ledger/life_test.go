package ledger_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

const lifeNumber = 0x11fe

var lifeKey = ed25519.NewKeyFromSeed(slices.Repeat([]byte{0x1f}, ed25519.SeedSize))

// A kept is a nation's copy, as a keeper has it.
type kept struct {
	pieces []*ledger.Command
	head   *msg.Head
}

// catchUp adds a piece for each new entry of a nation's log of changes.
func (k *kept) catchUp(n int, disk store.Reader) *kept {
	for {
		records, head := ledger.Archive{Reader: disk}.Piece(n, k.head.GetPosition(), math.MaxUint64, 1)
		if head == nil {
			return k
		}
		k.pieces, k.head = append(k.pieces, recovery(&ledger.Recover{Step: &ledger.Recover_Records{Records: records}})), head
	}
}

func (w *world) copyOf(n int) *kept { return new(kept).catchUp(n, w.nations[n].store) }

func recovery(step *ledger.Recover) *ledger.Command {
	return &ledger.Command{Does: &ledger.Command_Recover{Recover: step}}
}

// readBack shows a nation its copy's head, and then gives it the pieces.
func (w *world) readBack(n int, k *kept) {
	head := chain.SignHead(w.accord, proto.CloneOf(k.head), w.keys.Nations[n])
	w.do(n, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head}})
	w.takePieces(n, k)
}

// askForLife returns the motion that a halted nation needs.
func (w *world) askForLife(n int, number uint64) *msg.Motion {
	w.must(w.do(n, recovery(&ledger.Recover{Step: new(ledger.Recover_ReadFrom)})).Err)
	w.must(w.do(n, recovery(&ledger.Recover{Step: &ledger.Recover_Ask{Ask: number}})).Err)
	if w.nations[n].Life().Sealed != number { // unless a loss has been accepted
		w.must(w.do(n, recovery(&ledger.Recover{Step: &ledger.Recover_Sealed{Sealed: number}, Whole: true})).Err)
	}
	motion := w.motion(msg.Motion_GRANT, n)
	motion.Key = lifeKey.Public().(ed25519.PublicKey)
	motion.Life, w.nations[n].keys = number, [][]byte{motion.Key}
	return w.nations[(n+1)%nations].Governance().Propose(motion, false, false)
}

// newLife takes a halted nation through the partners' vote. Each then reads the others' logs.
func (w *world) newLife(n int) { w.voteLife(n, w.askForLife(n, lifeNumber)) }

func (w *world) voteLife(n int, motion *msg.Motion) {
	first, second := (n+1)%nations, (n+2)%nations
	w.voteFor(first, motion)
	w.voteFor(second, motion)
	w.must(errors.Join(w.hear(first, second, false), w.hear(second, first, false), w.hear(n, first, false), w.hear(n, second, false)))
	if w.tick(n); w.nations[n].Halted() != "" {
		w.t.Fatalf("after the vote it is halted: %s", w.nations[n].Halted())
	}
	for _, partner := range []int{first, second} {
		beat := authority(n).Publish(w.nations[n].store, w.charter, w.keys.Nations[n], math.MaxUint64, 1, w.voices(n)...)
		w.do(partner, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: int32(n), Chunk: beat}}}) // which may disown what it has
		if err := w.hear(partner, n, false); errors.Is(err, chain.ErrDisowned) {
			w.must(w.hear(partner, n, false))
		} else {
			w.must(err)
		}
	}
}

func (w *world) inHour(hour, energyJ int64) *ledger.Request {
	return &ledger.Request{NotBefore: w.start + hour*hourS, NotAfter: w.start + (hour+1)*hourS, DurationS: 5, EnergyJ: energyJ}
}

func TestTheOrdersOfTheCopyEndTrulyInANewLife(t *testing.T) {
	for _, from := range []string{"nothing", "a backup", "old disks"} {
		t.Run(from, func(t *testing.T) {
			w, ran := newWorld(t), map[uint64]int{}
			w.onEntry = func(e onboard.Entry) {
				if e.Event == onboard.Executed {
					ran[e.Command.Order]++
				}
			}
			early, cancelled := w.order(0, w.inHour(1, 1)), w.order(0, w.inHour(10, 1))
			backup := w.nations[0].store.Clone()
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: cancelled.Request.Id}}).Err)
			successor, unreported, meanwhile, aboard := w.order(0, w.inHour(10, 1)), w.order(0, w.inHour(2, 1)), w.order(0, w.inHour(3, 1)), w.order(0, w.inHour(5, 1))
			elsewhere := w.copyOf(0)
			w.pass(0)
			w.wait(w.start + 2*hourS - 1)
			w.passes(0)
			elsewhere.catchUp(0, w.nations[0].store)
			w.wait(w.start + 3*hourS - 1)
			w.passes(0) // the satellite drops a receipt that only the lost entries hold
			lost := w.order(0, w.inHour(9, 1))

			switch from {
			case "nothing":
				w.restore(0, store.NewMemory())
			case "a backup":
				w.restoreMarked(0, backup)
			default:
				w.restore(0, backup)
			}
			w.readBack(0, elsewhere)
			w.wait(w.start + 4*hourS)
			w.newLife(0)
			w.passes(0)
			for o, want := range map[*ledger.Order]string{
				early: "executed ", unreported: "executed ", meanwhile: "executed ", cancelled: "cancelled ", aboard: "expired superseded", successor: "expired superseded",
			} {
				if got := w.findOrder(0, o.Request.Id); got.GetState().Word()+" "+got.GetReason().Word() != want || got.Serial != o.Serial || got.Start != o.Start {
					t.Errorf("want %s, and it is %v", want, got)
				}
			}

			request := w.inHour(6, w.charter.Share(0, 0).EnergyJ)
			request.Id = "next"
			next := w.submit(0, request)
			w.pass(0)
			w.wait(w.start + 12*hourS)
			if w.pass(0); len(ran) != 4 || ran[next.Serial] != 1 || next.Serial <= lost.Serial || w.nations[0].Halted() != "" {
				t.Errorf("these ran: %v; the next order is %v, and the halt %q", ran, next, w.nations[0].Halted())
			}
			if !w.nations[0].MayLackOrders() {
				t.Error("it would deny the order that it has lost")
			}
			w.compareTwins()
		})
	}
}

func TestPiecesOfTheCopyMayComeInAnyOrderAndTwice(t *testing.T) {
	w := newWorld(t)
	share := w.charter.Share(0, 0).EnergyJ
	first, waiting := w.order(0, w.inHour(1, share)), w.inHour(1, share)
	waiting.Queue = true
	w.order(0, waiting)
	w.order(0, w.inHour(1, share)) // refused
	elsewhere := w.copyOf(0)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: first.Request.Id}}).Err)
	w.passes(0)
	elsewhere.catchUp(0, w.nations[0].store)
	w.wait(w.start + 2*hourS - 1)
	w.pass(0)
	want, forwards := w.orders(0), slices.Clone(elsewhere.catchUp(0, w.nations[0].store).pieces)

	slices.Reverse(elsewhere.pieces)
	elsewhere.pieces = append(elsewhere.pieces, forwards...)
	for _, pieces := range [][]*ledger.Command{forwards, elsewhere.pieces} {
		w.restore(0, store.NewMemory())
		w.readBack(0, &kept{pieces, elsewhere.head})
		if got := w.orders(0); want[1].State != msg.State_EXECUTED || !slices.EqualFunc(got, want, func(a, b *ledger.Order) bool { return proto.Equal(a, b) }) {
			t.Errorf("it has\n%v, and had\n%v", got, want)
		}
		w.compareTwins()
	}
}

func TestANewLifeGrantsNoQuotaThatItHadGivenAway(t *testing.T) {
	w := newWorld(t)
	share := w.charter.Share(0, 0).EnergyJ
	backup := w.nations[0].store.Clone()
	w.must(w.give(0, &ledger.Give{Id: "lost", Receiver: 1, Hour: w.start/hourS + 2, EnergyJ: share}).Err)
	w.must(w.hear(1, 0, false))
	theirs := w.order(1, w.inHour(2, w.charter.Share(0, 1).EnergyJ+share))

	w.restoreMarked(0, backup)
	w.newLife(0)
	w.passes(0)
	if ours := w.order(0, w.inHour(2, share)); ours.Reason != msg.Reason_UNCLEARED || theirs.Start == 0 {
		t.Errorf("for the same energy it says %v, and its partner %v", ours, theirs)
	}
	if later := w.order(0, w.inHour(3, share)); later.Start == 0 {
		t.Errorf("for an hour that it had kept it says %v", later)
	}
}

// An order of the former life may run until the satellite has heard, and use up its hour's energy.
func TestANewLifeUsesASatelliteOnlyWellAfterThatHasReportedIt(t *testing.T) {
	w := newWorld(t)
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	if o := w.order(0, w.inHour(8, 1)); o.Reason != msg.Reason_UNCLEARED || !o.Retryable() {
		t.Errorf("before the report it says %v", o)
	}
	w.wait(w.start + 3*hourS)
	w.passes(0)
	if near, far := w.order(0, w.inHour(4, 1)), w.order(0, w.inHour(5, 1)); near.Reason != msg.Reason_UNCLEARED || near.Retryable() || far.Start == 0 {
		t.Errorf("after the report it says %v, and %v", near, far)
	}
	w.compareTwins()
}

func TestANewLifeIsNoWitnessForTheHoursThatItsFormerLifeCouldReach(t *testing.T) {
	w := newWorld(t)
	signs := func(hour int64, body string) bool {
		digest := sha256.Sum256([]byte(body))
		plea := &witness.Witness{Giver: 1, Mandate: 1, Key: w.charter.Nations[1].Key, Deeds: []*witness.Pleaded{{Hour: hour, Mandate: 1, Number: 1, Digest: digest[:]}}}
		return w.do(0, &ledger.Command{Does: &ledger.Command_Witness{Witness: plea}}).Witnessed[0]
	}
	backup, farthest := w.nations[0].store.Clone(), (w.start+w.charter.HorizonS)/hourS+24
	if !signs(farthest, "a deed") || signs(farthest+1, "a deed") {
		t.Fatal("that is not the farthest hour")
	}
	w.restoreMarked(0, backup)
	w.newLife(0)
	if w.wait(w.now + hourS); signs(farthest, "its rival") || !signs(farthest+1, "another") {
		t.Error("it signs a rival, or nothing")
	}
}

// Each of them has the new key, and the other restored ledger has asked for a life too.
func TestTheVoteWakesOneLedgerAndHaltsTheRest(t *testing.T) {
	w := newWorld(t)
	oldSite := w.nations[0]
	w.restoreMarked(0, oldSite.store)
	w.askForLife(0, lifeNumber+1)
	otherRestore := w.nations[0]
	w.restoreMarked(0, oldSite.store)
	w.askForLife(0, lifeNumber)
	chosen := w.nations[0]
	w.restoreMarked(0, chosen.store)
	w.must(w.do(0, recovery(&ledger.Recover{Step: new(ledger.Recover_ReadFrom)})).Err)
	itsBackup := w.nations[0]
	w.nations[0] = chosen
	w.newLife(0)

	for name, site := range map[string]*nation{"the old site": oldSite, "another restore": otherRestore, "a backup of the chosen one": itsBackup} {
		w.nations[0], site.keys = site, chosen.keys
		w.must(w.hear(0, 1, false))
		if w.tick(0); !errors.Is(site.Ready(), ledger.ErrHalted) || len(site.Open(0)) > 0 {
			t.Errorf("%s goes on: %v", name, site.Ready())
		}
		w.compareTwins()
	}
}

func TestAHaltedNationVotesForItsOwnNewLife(t *testing.T) {
	w := newWorld(t)
	w.restoreMarked(0, w.nations[0].store)
	motion := w.askForLife(0, lifeNumber)
	w.voteFor(1, motion)
	w.must(w.hear(0, 1, false))
	w.voteFor(0, motion)
	if w.tick(0); w.nations[0].Halted() != "" {
		t.Error(w.nations[0].Halted())
	}
}

func TestANewLifeKnowsItsVotesAndRevokedTokensFromTheCopy(t *testing.T) {
	w := newWorld(t)
	hash := sha256.Sum256([]byte("secret"))
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_AddToken{AddToken: &access.Token{Name: "stolen", Hash: hash[:]}}}).Err)
	old := w.nations[0].store.Clone()
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_RevokeToken{RevokeToken: "stolen"}}).Err)
	w.voteFor(0, w.motion(msg.Motion_REVOKE, 2))
	elsewhere := w.copyOf(0)

	w.restore(0, old)
	w.readBack(0, elsewhere)
	w.newLife(0)
	w.reboot(w.disk)
	w.pass(0)
	if votes := w.nations[0].Draft(0, w.contact()).Segment.OpenVotes; len(votes) != 1 || votes[0].Nation != 2 {
		t.Errorf("it tells a satellite in safe mode of the votes %v", votes)
	}
	if !w.nations[0].Access().Tokens()[hash].Revoked {
		t.Error("the token is live again")
	}
}

// The piece names the queued order before the cancellation that frees its seconds, and only once.
func TestAPieceMayNameAGrantBeforeTheEndingThatMadeRoomForIt(t *testing.T) {
	w := newWorld(t)
	share := w.charter.Share(0, 0).EnergyJ
	first, waiting := w.order(0, w.inHour(9, share)), w.inHour(9, share)
	elsewhere := w.copyOf(0)
	waiting.Queue = true
	w.order(0, waiting)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: first.Request.Id}}).Err)
	records, _ := w.archive(0).Piece(0, elsewhere.head.Position, math.MaxUint64, math.MaxInt)
	elsewhere.pieces = append(elsewhere.pieces, recovery(&ledger.Recover{Step: &ledger.Recover_Records{Records: records}}))

	w.restore(0, store.NewMemory())
	if w.readBack(0, elsewhere); w.findOrder(0, waiting.Id).GetStart() != first.Start {
		t.Errorf("it has only %v", w.orders(0))
	}
}

// The old disks give up a held order before they have read the copy, which has an earlier one too.
func TestAnOldLedgerKeepsTheLaneNumbersOfItsCopy(t *testing.T) {
	w := newWorld(t)
	w.order(0, w.inHour(10, 1))
	old := w.nations[0].store.Clone()
	w.order(0, w.inHour(9, 1))
	for w.now < w.start+11*hourS {
		w.wait(w.now + hourS/6)
	}
	want, elsewhere := w.orders(0), w.copyOf(0)

	w.restoreMarked(0, old)
	w.tick(0)
	w.readBack(0, elsewhere)
	for i, got := range w.orders(0) {
		if got.LaneNumber == 0 || got.LaneNumber != want[i].LaneNumber {
			t.Errorf("order %d had the lane number %d, and has %d", got.Serial, want[i].LaneNumber, got.LaneNumber)
		}
	}
	w.compareTwins()
}

// The ledger has had a gap in its time, as on new machines, and only then hears which boot its satellite is in.
func TestAFormerLifesFarOrderKeepsNoNewOneFromRunning(t *testing.T) {
	w := newWorld(t)
	w.reboot(w.disk) // a ledger knows of the first boot from the start
	far := w.order(0, w.inHour(10, 1))
	elsewhere := w.copyOf(0)
	w.restore(0, store.NewMemory())
	w.readBack(0, elsewhere)
	w.now += 60
	w.commit(0, &ledger.Batch{Now: w.now, CountedFrom: w.now})
	w.newLife(0)
	w.passes(0, 1, 2)
	next := w.order(0, w.inHour(2, 1))
	w.passes(0, 1, 2)
	w.wait(next.Start + 60)
	w.passes(0, 1, 2)
	if far, next = w.findOrder(0, far.Request.Id), w.findOrder(0, next.Request.Id); far.Reason != msg.Reason_SUPERSEDED || next.State != msg.State_EXECUTED {
		t.Errorf("they are %v, and %v", far, next)
	}
}

func TestOnlyAHeadFromBeforeANewLifeIsOfAFormerOne(t *testing.T) {
	w := newWorld(t)
	w.must(w.hear(1, 0, false))
	before := authority(0).Head(w.nations[1].store)
	if w.nations[1].OfFormerLife(0, before) {
		t.Error("it has had no other life")
	}
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	if since := authority(0).Head(w.nations[1].store); !w.nations[1].OfFormerLife(0, before) || w.nations[1].OfFormerLife(0, since) {
		t.Error("it mistakes the lives")
	}
}
