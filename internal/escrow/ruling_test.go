package escrow

import (
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/msg"
)

// Two voters sign whatever they like. Two nations each hear some of the certificates, and pass on
// the rulings that are new to them.
func TestRulingsAreFewAndAgreeWhateverVotersSign(t *testing.T) {
	a := small()
	motion := a.revocation(2)
	rapid.Check(t, func(t *rapid.T) {
		hearers, changes := [2]*Mandates{NewMandates(a.Charter), NewMandates(a.Charter)}, [2]int{}
		hear := func(n int, certificate *msg.Certificate) bool {
			ruling, err := hearers[n].Add(certificate)
			if ruling != nil {
				changes[n]++
			}
			if err != nil || changes[n] > mostVotesEach*nations {
				t.Fatalf("after %d rulings: %v", changes[n], err)
			}
			return ruling != nil
		}
		for range rapid.IntRange(1, 16).Draw(t, "certificates") {
			lie := a.vote(motion, rapid.IntRange(1, 2).Draw(t, "liar"), rapid.Uint64Range(0, 50).Draw(t, "seen"), rapid.Int64Range(0, 50).Draw(t, "hour"))
			hear(rapid.IntRange(0, 1).Draw(t, "hearer"), &msg.Certificate{Votes: []*msg.Signed{a.vote(motion, 0, 5, 5), lie}})
		}
		for news := true; news; {
			news = false
			for n, m := range hearers {
				for _, r := range m.Concerning(2) {
					news = hear(1-n, r.Certificate) || news
				}
			}
		}
		if one, other := hearers[0].Concerning(2)[0], hearers[1].Concerning(2)[0]; one.ID != other.ID {
			t.Fatalf("one honours to deed %d and hour %d, the other to %d and %d", one.Cut, one.LastHour, other.Cut, other.LastHour)
		}
	})
}
