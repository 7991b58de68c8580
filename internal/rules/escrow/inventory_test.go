package escrow

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/proptest"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A poll collects votes to revoke nation 0 of seven, and their branches.
type poll struct {
	accord
	branches map[msg.Digest]*msg.Branch
}

func newPoll(t *testing.T, satellites int) poll {
	c, keys, err := charter.Reference(charter.Size{Nations: 7, Stations: 7, Satellites: satellites})
	must(t, err)
	return poll{accord{c, keys, Slot{Hour: c.Start.Unix() / HourS}}, map[msg.Digest]*msg.Branch{}}
}

func (p poll) branch(id msg.Digest) *msg.Branch { return p.branches[id] }

func (p poll) give(b *Book, number uint64, slot Slot) *Deed {
	d, _ := b.Draft(DeedID{0, FirstMandate, number}, 1, slot, Bundle{Budget: charter.Budget{EnergyJ: 1}}, charter.Budget{})
	_, _ = b.Add(d)
	return d
}

func (p poll) cast(voter int, b *Book, lastDeed uint64) *msg.Signed {
	inventory := b.Inventory(p.revocation(0))
	for _, branch := range inventory.Branches {
		p.branches[msg.DigestOf(branch)] = branch
	}
	return p.signer().Sign(p.keys.Nations[voter], &msg.Vote{
		Motion: p.revocation(0), Voter: int32(voter), LastDeedSeen: lastDeed, LastHour: p.slot.Hour + 72, Inventory: inventory.Root[:],
	})
}

// Each voter has seen any of some deeds, and may sign two different votes. Certificates of any majorities come in any order.
func TestADeedCountsUnlessAMajorityVotedWithoutIt(t *testing.T) {
	p := newPoll(t, 300)
	slots := []Slot{{0, p.slot.Hour}, {0, p.slot.Hour + 72}, {1, p.slot.Hour}, {17, p.slot.Hour}, {257, p.slot.Hour}}
	proptest.Check(t, func(t *rapid.T) {
		saw := map[int][]int{} // by voter: the sets of deeds in its votes, as bits
		var certificates []*msg.Certificate
		for range rapid.IntRange(1, 3).Draw(t, "certificates") {
			certificate := new(msg.Certificate)
			for _, voter := range rapid.Permutation([]int{0, 1, 2, 3, 4, 5, 6}).Draw(t, "voters")[:p.Majority()] {
				if len(saw[voter]) == 0 || rapid.IntRange(0, 5).Draw(t, "lies") == 5 {
					saw[voter] = append(saw[voter], rapid.IntRange(0, 1<<len(slots)-1).Draw(t, "seen"))
				}
				book := p.newBook()
				for i, slot := range slots {
					if saw[voter][len(saw[voter])-1]>>i&1 == 1 {
						p.give(book, 1, slot)
					}
				}
				certificate.Votes = append(certificate.Votes, p.cast(voter, book, 1))
			}
			certificates = append(certificates, certificate)
		}

		var ids []msg.Digest
		for range 2 {
			book := p.newBook()
			book.mandates.ReadInventories(p.branch)
			for _, certificate := range certificates {
				if err := show(book, certificate); err != nil {
					t.Fatal(err)
				}
			}
			for i, slot := range slots {
				without := 0
				for _, sets := range saw {
					if slices.Min(sets) != slices.Max(sets) || sets[0]>>i&1 == 0 {
						without++
					}
				}
				ruling := book.mandates.Concerning(0)[0]
				if d := p.give(book, 1, slot); d.Unseen() != (without >= p.Majority()) || (d.Standing == Honoured) != (!d.Unseen() && ruling.LastHour > 0) {
					t.Fatalf("%d voted without deed %d, and it is %v", without, i, d.Standing)
				}
			}
			ids = append(ids, book.mandates.Concerning(0)[0].ID)
			slices.Reverse(certificates)
		}
		if ids[0] != ids[1] {
			t.Fatal("the ruling depends on the order of its certificates")
		}
	})
}

func TestAVoteSaysNothingOfHoursThatItsVoterHadForgotten(t *testing.T) {
	p := newPoll(t, 1)
	certificate, book := new(msg.Certificate), p.newBook()
	for voter := range p.Majority() {
		certificate.Votes = append(certificate.Votes, p.cast(voter, p.newBook(), 1))
	}
	must(t, show(book, certificate))
	for ago, want := range map[int64]Standing{0: Void, 1: Void, 2: Honoured} {
		if d := p.give(book, 1, Slot{Hour: p.slot.Hour - ago}); d.Standing != want {
			t.Errorf("a deed for %d hours before the votes is %v, want %v", ago, d.Standing, want)
		}
	}
}

// A giver keeps the debit of its void deed. That must not make it honour the next, which no other book does.
func TestAVoidDeedBreaksItsChainInTheGiversBookToo(t *testing.T) {
	p := newPoll(t, 1)
	own, other, voters := p.newBook(), p.newBook(), p.newBook()
	own.KeepFor(0)
	for number := uint64(1); number <= 3; number++ {
		signed := p.sign(p.give(own, number, p.slot))
		must(t, show(other, signed))
		if number != 2 {
			_ = show(voters, signed) // the third waits for the second
		}
	}
	certificate := new(msg.Certificate)
	for voter := range p.Majority() {
		certificate.Votes = append(certificate.Votes, p.cast(voter+1, voters, 3))
	}
	for name, book := range map[string]*Book{"the giver's": own, "another": other} {
		book.mandates.ReadInventories(p.branch)
		must(t, show(book, certificate))
		if third := book.Deeds(0, p.slot.Hour)[2]; book.Struck(third) || third.Standing != Fallen {
			t.Errorf("in %s book the deed after a void one is %v", name, third.Standing)
		}
	}
}

func TestForgeriesLeaveRoomForTheTrueDeed(t *testing.T) {
	p := newPoll(t, 1)
	voters, thief, book := p.newBook(), p.newBook(), p.newBook()
	genuine := p.give(voters, MaxDeeds+1, p.slot)
	certificate := new(msg.Certificate)
	for voter := range p.Majority() {
		certificate.Votes = append(certificate.Votes, p.cast(voter, voters, genuine.ID.Number))
	}
	book.mandates.ReadInventories(p.branch)
	must(t, show(book, certificate))
	for number := range uint64(MaxDeeds) {
		must(t, show(book, p.give(thief, number+1, p.slot).Signed))
	}
	must(t, show(book, genuine.Signed))
	if holdings(book, p.slot) != holdings(voters, p.slot) {
		t.Errorf("the holdings are\n%s\nwant\n%s", holdings(book, p.slot), holdings(voters, p.slot))
	}
}

// The giver goes on lending between the votes, so that no two inventories are the same.
func TestAHundredThousandDeedsTakeASatelliteFewSecondsOfUplink(t *testing.T) {
	p := newPoll(t, 240)
	book, random, certificate := p.newBook(), rand.New(rand.NewPCG(1, 2)), new(msg.Certificate)
	for number := uint64(1); len(certificate.Votes) < p.Majority(); number++ {
		p.give(book, number, Slot{random.IntN(240), p.slot.Hour + random.Int64N(72)})
		if number >= 100_000 && number%100 == 0 {
			certificate.Votes = append(certificate.Votes, p.cast(len(certificate.Votes), book, number))
		}
	}
	must(t, show(book, certificate))
	most := 0
	for satellite := range p.Satellites {
		segment := new(msg.Segment)
		for _, step := range book.mandates.Walk(satellite, p.slot.Hour, p.branch, nil) {
			segment.Branches = append(segment.Branches, step.Branch)
		}
		most = max(most, segment.SizeVT())
	}
	published := (&msg.Inventory{Branches: book.Inventory(p.revocation(0)).Branches}).SizeVT()
	t.Logf("the certificate has %d bytes, a satellite needs at most %d of branches, and a voter publishes %d", certificate.SizeVT(), most, published)
	if certificate.SizeVT() > 600 || int64(most) > p.UplinkBytes(10) {
		t.Error("want a certificate of 600 bytes, and branches for 10 s of a contact")
	}
}
