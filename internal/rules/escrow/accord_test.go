package escrow

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"sync"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const nations = 3

// An accord is a charter with all its keys, so that a test can sign as anyone.
type accord struct {
	*charter.Charter
	keys *charter.Keyring
	slot Slot // the one that most tests deal in
}

var small = sync.OnceValue(func() accord {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 2})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		panic(err)
	}
	return accord{c, keys, Slot{Hour: c.Start.Unix()/HourS + 1}}
})

func (a accord) newBook() *Book { return NewBook(a.Charter, NewMandates(a.Charter)) }

func (a accord) signer() msg.Accord { return a.Fingerprint() }

// sign uses the charter key, which these tests give to every later mandate too.
func (a accord) sign(d *Deed) *msg.Signed {
	return SignAsAll(a.Charter, a.keys, d.ID.Giver, a.keys.Nations[d.ID.Giver], d.Signed.Body)
}

func (a accord) revocation(nation int) *msg.Motion {
	return &msg.Motion{Nation: int32(nation), Mandate: FirstMandate}
}

func (a accord) grant(nation int) *msg.Motion {
	return &msg.Motion{
		Kind: msg.Motion_GRANT, Nation: int32(nation), Mandate: FirstMandate + 1,
		Key: a.keys.Nations[nation].Public().(ed25519.PublicKey),
	}
}

func (a accord) vote(motion *msg.Motion, voter int, lastHour int64) *msg.Signed {
	return a.signer().Sign(a.keys.Nations[voter], &msg.Vote{Motion: motion, Voter: int32(voter), LastHour: lastHour})
}

// certify has nations 0 and 1 vote alike, three days before the horizon.
func (a accord) certify(motion *msg.Motion) *msg.Certificate {
	return &msg.Certificate{Votes: []*msg.Signed{a.vote(motion, 0, a.slot.Hour+72), a.vote(motion, 1, a.slot.Hour+72)}}
}

// show gives a book a deed or a certificate, as ground and satellite do.
func show(b *Book, record any) error {
	if certificate, ok := record.(*msg.Certificate); ok {
		_, err := b.mandates.Add(certificate)
		return err
	}
	d, err := b.Parse(record.(*msg.Signed))
	if err == nil {
		_, err = b.Add(d)
	}
	return err
}

// holdings is all that a book says of a slot, for comparing.
func holdings(b *Book, slot Slot) string {
	var text strings.Builder
	for nation := range nations {
		fmt.Fprintln(&text, nation, b.Balance(slot.Satellite, slot.Hour, nation), b.Held(slot.Satellite, slot.Hour, nation))
	}
	fmt.Fprintln(&text, b.Epochs(slot.Satellite, Hour(slot.Hour)))
	return text.String()
}

// conserved says how a book breaks the package's promise, if it does. It asks
// the fence about every run, since the fence is what satellites go by.
func conserved(b *Book, slot Slot) error {
	var holders [HourS]int
	var sum charter.Budget
	for nation := range nations {
		sum = Plus(sum, b.Balance(slot.Satellite, slot.Hour, nation))
		for _, run := range b.Held(slot.Satellite, slot.Hour, nation) {
			for t := run.Start; t < run.End; t++ {
				if holders[t%HourS]++; holders[t%HourS] > 1 {
					return fmt.Errorf("second %d has two holders", t%HourS)
				}
			}
			for claimant := range nations {
				err := b.Check(slot.Satellite, claimant, run.Start, run.Len(), b.Epochs(slot.Satellite, run))
				if (err == nil) != (claimant == nation) {
					return fmt.Errorf("nation %d holds %v, and the fence tells nation %d: %v", nation, run, claimant, err)
				}
			}
		}
	}
	if budget := b.charter.Satellites[slot.Satellite].Budget; !Covers(budget, sum) {
		return fmt.Errorf("the balances add up to %v, of %v", sum, budget)
	}
	return nil
}

// spendable is the sum of what live mandates could spend. Unlike the plain sum,
// no nation's debt hides another's surplus in it.
func spendable(b *Book, slot Slot) (sum charter.Budget) {
	for nation := range nations {
		sum = Plus(sum, NotNegative(b.Balance(slot.Satellite, slot.Hour, nation)))
	}
	return sum
}
