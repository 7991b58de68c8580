package escrow

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Two voters sign whatever they like. Two nations each hear some of the certificates, and pass on
// the rulings that are new to them.
func TestRulingsAreFewAndAgreeWhateverVotersSign(t *testing.T) {
	a := small()
	motion := a.revocation(2)
	seeds.Check(t, func(t *rapid.T) {
		hearers, changes := [2]*Mandates{NewMandates(a.Charter), NewMandates(a.Charter)}, [2]int{}
		hear := func(n int, certificate *msg.Certificate) bool {
			ruling, err := hearers[n].Add(certificate)
			if ruling != nil {
				changes[n]++
			}
			if err != nil || changes[n] > 1 {
				t.Fatalf("after %d rulings: %v", changes[n], err)
			}
			return ruling != nil
		}
		for range rapid.IntRange(1, 16).Draw(t, "certificates") {
			lie := a.vote(motion, rapid.IntRange(1, 2).Draw(t, "liar"), rapid.Int64Range(0, 50).Draw(t, "hour"))
			hear(rapid.IntRange(0, 1).Draw(t, "hearer"), &msg.Certificate{Votes: []*msg.Signed{a.vote(motion, 0, 5), lie}})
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
			t.Fatal("two nations that have heard each other disagree")
		}
	})
}

// Two of seven nations voted for a motion that lapsed. When it is put again and carries, a third
// adds their old votes to the certificate, with a lie of its own.
func TestLapsedVotesChangeNoRuling(t *testing.T) {
	a := accordOf(t, 7)
	const now, then, liar = 10_000, 10_000 - 2*VoteLifeHours, 5
	motion, m := a.revocation(6), NewMandates(a.Charter)
	var votes []*msg.Signed
	for voter := range a.Majority() {
		votes = append(votes, a.vote(motion, voter, now))
	}
	lapsed := []*msg.Signed{a.vote(motion, 4, then), a.vote(motion, 6, then), a.vote(motion, liar, then)}
	if _, err := m.Add(&msg.Certificate{Votes: append(lapsed, votes[1:]...)}); !errors.Is(err, ErrNoMajority) {
		t.Errorf("lapsed votes that make up a majority: %v", err)
	}
	first, err := m.Add(&msg.Certificate{Votes: votes})
	must(t, err)
	if again, err := m.Add(&msg.Certificate{Votes: append(lapsed, votes...)}); again != nil || err != nil || m.Concerning(6)[0] != first {
		t.Errorf("lapsed votes made another ruling: %v", err)
	}
}

// Anyone's votes may be months apart. A replica that restarts has only the rulings that it saved.
func TestRulingsAgreeHoweverFarApartTheirVotesAre(t *testing.T) {
	a := accordOf(t, 5)
	motion := a.revocation(4)
	seeds.Check(t, func(t *rapid.T) {
		var hearers, restarted [2]*Mandates
		for n := range hearers {
			hearers[n], restarted[n] = NewMandates(a.Charter), NewMandates(a.Charter)
		}
		hear := func(n int, certificate *msg.Certificate) bool {
			ruling, _ := hearers[n].Add(certificate)
			if ruling == nil {
				return false
			}
			for _, m := range []*Mandates{restarted[n], NewMandates(a.Charter)} {
				if again, err := m.Add(ruling.Certificate); again == nil || again.ID != ruling.ID || len(again.votes) != len(ruling.votes) {
					t.Fatalf("a ruling's own certificate gives another: %v", err)
				}
			}
			return true
		}
		for range rapid.IntRange(1, 6).Draw(t, "certificates") {
			certificate := new(msg.Certificate)
			for _, voter := range rapid.Permutation([]int{0, 1, 2, 3, 4, 3, 4}).Draw(t, "voters")[:rapid.IntRange(3, 5).Draw(t, "votes")] {
				hour := rapid.Int64Range(0, 6).Draw(t, "fortnight") * VoteLifeHours / 2
				certificate.Votes = append(certificate.Votes, a.vote(motion, voter, hour))
			}
			hear(rapid.IntRange(0, 1).Draw(t, "hearer"), certificate)
		}
		for news := true; news; {
			news = false
			for n, m := range hearers {
				for _, r := range m.Concerning(4) {
					news = hear(1-n, r.Certificate) || news
				}
			}
		}
		if !slices.EqualFunc(hearers[0].Concerning(4), hearers[1].Concerning(4), func(a, b *Ruling) bool { return a.ID == b.ID }) {
			t.Fatal("two nations that have heard each other disagree")
		}
	})
}

func accordOf(t *testing.T, size int) accord {
	c, keys, err := charter.Reference(charter.Size{Nations: size, Stations: size, Satellites: 1})
	must(t, err)
	must(t, keys.SignAll(c))
	return accord{Charter: c, keys: keys}
}
