package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

// A reader is one possible life of nation 0: its ledger, and its mirror.
type reader struct {
	*nation
	mirrored *store.Memory
	mirror   *mirror.Mirror
}

// Nation 0 lives twice. Once it hears everything as it happens, and once it is away for longer
// than the logs reach. What is left of them must be a snapshot of all that is still in force.
func TestANationThatReturnsFromACheckpointKnowsAllThatOneWhoStayedDoes(t *testing.T) {
	seeds := uint64(12)
	if os.Getenv("BOREAL_LONG") != "" {
		seeds = 400
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newWorld(t).liveTwice(rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func (w *world) liveTwice(random *rand.Rand) {
	const stepS = 8 * hourS
	w.onOutcome = func(n int, outcome *ledger.Outcome) {
		for _, incident := range outcome.Incidents {
			w.t.Fatalf("nation %d blames honest nation %d: %v", n, incident.Nation, incident.Err)
		}
	}
	stayed := w.newReader(w.nations[0].store, store.NewMemory())
	w.nations[0] = stayed.nation
	// A partner may fall silent, so that all it ever did is trimmed.
	silentFrom := [nations]int64{1: w.now + dayS*(1+random.Int64N(12)), 2: w.now + 20*dayS}
	live := func(steps int) {
		for range steps {
			for range 3 {
				if n := 1 + random.IntN(2); w.now < silentFrom[n] {
					w.act(random, n)
				}
			}
			w.wait(w.now + stepS)
			w.catchUp(stayed, 1, 2)
		}
	}
	live(random.IntN(4))
	returned := w.newReader(stayed.store, stayed.mirrored)
	live(8*dayS/stepS + random.IntN(10))

	for _, n := range []int{1, 2} {
		if after, _ := authority(n).End(returned.store); authority(n).Publish(w.nations[n].store, w.charter, w.keys.Nations[n], after, 0).After == after {
			w.t.Fatalf("the log of nation %d still reaches back far enough", n)
		}
	}
	first := 1 + random.IntN(2)
	w.catchUp(returned, first, 3-first)
	got, want := w.inForce(returned), w.inForce(stayed)
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || got[i] != want[i] {
			w.t.Fatalf("it knows %q, and one who stayed %q", got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
		}
	}

	w.must(w.hear(1, 0, false))
	came := map[string]bool{}
	for _, n := range []int{0, 2} {
		for _, signed := range w.archive(n).Deeds(ledger.DeedPlace{}) {
			d, _ := w.nations[n].Book().Parse(signed)
			came[string(signed.Body)] = came[string(signed.Body)] || d.Receiver == n
		}
	}
	// A deed that its receiver skipped, long after its hour, has not arrived.
	for _, signed := range w.archive(1).Deeds(ledger.DeedPlace{}) {
		d, _ := w.nations[1].Book().Parse(signed)
		if inTransit := w.archive(1).InTransit(d); d.ID.Giver == 1 && inTransit == came[string(signed.Body)] {
			w.t.Fatalf("to its giver, deed %s is in transit: %t, and its receiver has it: %[2]t", d.ID, inTransit)
		}
	}
	w.compareTwins()
}

func (w *world) newReader(saved, mirrored *store.Memory) reader {
	r := reader{nation: &nation{Ledger: w.load(0, saved), store: saved.Clone(), twin: saved.Clone()}, mirrored: mirrored.Clone()}
	r.mirror = mirror.New(w.charter, r.mirrored, func(write func(store.Store)) { write(r.mirrored) })
	return r
}

// act has nation 1 or 2 do something that it publishes, and the other hear of it.
func (w *world) act(random *rand.Rand, n int) {
	other, hour := 3-n, w.now/hourS+[]int64{72, 71, 1, 30}[random.IntN(4)]
	acts := []string{"give", "order", "give", "order", "pass", "cancel", "terms", "vote", "rule"}
	switch acts[random.IntN(len(acts))] {
	case "give": // nearly all that it has, so that what is passed on rests on an earlier deed
		w.give(n, &ledger.Give{Receiver: int32(other), Hour: hour, Seconds: 100, EnergyJ: w.charter.Share(0, n).EnergyJ - 1})
		w.must(w.hear(other, n, false))
		if passedOn := random.IntN(2) == 0; passedOn {
			w.give(other, &ledger.Give{Receiver: 0, Hour: hour, Seconds: hourS, EnergyJ: w.charter.Share(0, other).EnergyJ + 1})
		}
		w.give(n, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: 1})
	case "order":
		if w.nations[n].LacksKey(0) { // no order is decided until a tick has looked for the key
			w.tick(n)
		}
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{
			Id: fmt.Sprint(len(w.orders(n))), NotBefore: (hour - 1) * hourS, DurationS: 5, EnergyJ: 1, Acknowledge: ledger.Request_IN_TURN,
		}}}}).Err)
	case "pass":
		w.pass(n)
	case "cancel":
		w.do(n, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: fmt.Sprint(len(w.orders(n)) - 1)}})
	case "terms":
		policy := ledger.DefaultPolicy()
		policy.RefusedPartners = []int32{random.Int32N(nations)}
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Policy{Policy: policy}}).Err)
	case "vote":
		motion := w.motion(msg.Motion_REVOKE, 0)
		motion.Reason = fmt.Sprint("only nation ", n, " thinks so at ", w.now)
		w.voteFor(n, motion)
	case "rule":
		motion := w.motion(msg.Motion_Kind(random.IntN(2)), random.IntN(nations))
		w.nations[n].keys = [][]byte{laterKey.Public().(ed25519.PublicKey)}
		w.nations[other].keys = w.nations[n].keys
		w.voteFor(n, motion)
		w.voteFor(other, motion)
		w.must(w.hear(n, other, false))
	}
	w.must(w.hear(other, n, false))
}

// catchUp makes a reader the world's nation 0, and brings it both logs of some partners.
func (w *world) catchUp(r reader, partners ...int) {
	w.nations[0] = r.nation
	w.tick(0)
	for _, n := range partners {
		w.must(w.hear(n, 3-n, false))
		w.must(w.hear(0, n, false))
		for log, grows := (chain.Log{Nation: n, Kind: msg.Log_CLAIMS}), true; grows; {
			after, _ := log.End(r.mirrored)
			e, refused, err := r.mirror.Accept(n, log.Publish(w.nations[n].store, w.charter, w.keys.Nations[n], after, 0))
			w.must(refused)
			w.must(err)
			grows = e.Grows()
		}
	}
}

// inForce writes out what a reader knows of the present and the future, and of the last days' claims.
func (w *world) inForce(r reader) (facts []string) {
	say := func(format string, args ...any) { facts = append(facts, fmt.Sprintf(format, args...)) }
	for n := range nations {
		mandate, live := r.Mandates().Current(n, 0)
		key, _ := r.Mandates().Key(n, 0, mandate)
		say("nation %d: mandate %d, live %t, key %x, terms %v", n, mandate, live, key, r.Terms(n))
		say("nation %d has given %d deeds", n, r.DeedsGiven(n))
	}
	for _, m := range r.Governance().Motions() {
		if m.Ruling != nil {
			say("ruling %v", m.Motion)
		} else {
			say("motion %v: votes %v", m.Motion, m.Votes)
		}
	}
	say("contacts %v", slices.DeleteFunc(slices.Clone(r.Contacts(0)), func(c ledger.Contact) bool { return c.Station == 0 }))
	for hour := w.now / hourS; hour <= (w.now+w.charter.HorizonS)/hourS; hour++ {
		at, deeds := w.clock(hour*hourS), []string(nil)
		for _, d := range r.Book().Deeds(0, hour) {
			deeds = append(deeds, fmt.Sprint(d.ID, r.InTransit(d), r.LastDeed(d.ID.Giver) >= d.ID.Number))
		}
		say("at %s the deeds are %v", at, slices.Sorted(slices.Values(deeds)))
		say("at %s it has %v free, and the epochs are %v", at, r.Free(0, hour), r.Book().Epochs(0, escrow.Hour(hour)))
		for n := range nations {
			say("at %s nation %d holds %v and %v", at, n, r.Book().Balance(0, hour, n), r.Book().Held(0, hour, n))
			say("at %s nation %d has claimed %v in %v", at, n, r.mirror.Used(n, 0, hour), r.mirror.Claimed(n, 0, hour))
		}
	}
	claims, _ := r.mirror.Page(mirror.Query{From: w.now - 4*dayS + 2*hourS, Limit: 1000})
	for _, c := range claims {
		say("nation %d claims %v", c.Nation, c.Claim)
	}
	return facts
}
