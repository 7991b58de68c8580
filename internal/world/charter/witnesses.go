package charter

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// MostWitnesses keeps a deed's countersignatures small, however large the Accord.
	MostWitnesses = 6
	// MostWitnessed bounds the givers of one witness, and so the records that it must keep.
	MostWitnessed = 2 * MostWitnesses
)

// Witnesses returns the nations that countersign a giver's deeds: six, or all the others if there are fewer. Unless
// the charter names them, they are the next in its order, going round. No ruling changes them. The caller may change the list.
func (c *Charter) Witnesses(giver int) []int {
	if giver >= 0 && giver < len(c.Nations) && len(c.Nations[giver].Witnesses) > 0 {
		return slices.Clone(c.Nations[giver].Witnesses)
	}
	witnesses := make([]int, c.witnessesEach())
	for i := range witnesses {
		witnesses[i] = (giver + 1 + i) % len(c.Nations)
	}
	return witnesses
}

func (c *Charter) witnessesEach() int { return min(len(c.Nations)-1, MostWitnesses) }

// Quorum is how many of its giver's witnesses must countersign a deed: more than half.
func (c *Charter) Quorum() int { return c.witnessesEach()/2 + 1 }

// NameNearestWitnesses gives each nation the partners with the shortest round trips, as far as MostWitnessed allows.
// Of equally near ones it takes the next in the charter, which spreads the work. Up to seven nations have no choice, and it does nothing.
func (c *Charter) NameNearestWitnesses(roundTrip func(a, b int) time.Duration) {
	if len(c.Nations) <= MostWitnesses+1 {
		return
	}
	type pair struct {
		giver, witness int
		roundTrip      time.Duration
	}
	var pairs []pair
	for ahead := 1; ahead < len(c.Nations); ahead++ {
		for giver := range c.Nations {
			witness := (giver + ahead) % len(c.Nations)
			pairs = append(pairs, pair{giver, witness, roundTrip(giver, witness)})
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	named, givers := make([][]int, len(c.Nations)), make([]int, len(c.Nations))
	for _, p := range pairs {
		if len(named[p.giver]) < MostWitnesses && givers[p.witness] < MostWitnessed {
			named[p.giver] = append(named[p.giver], p.witness)
			givers[p.witness]++
		}
	}
	for giver, witnesses := range named {
		c.Nations[giver].Witnesses = witnesses
	}
}

// witnesses wants each list to be full and to have no more. With more, two quorums might share no honest witness, and a giver could lend one second twice.
func (p *problems) witnesses(c *Charter) {
	givers := make([]int, len(c.Nations))
	for giver, nation := range c.Nations {
		where, witnesses := fmt.Sprintf("nation %d (%s)", giver, nation.Name), c.Witnesses(giver)
		if len(witnesses) != c.witnessesEach() {
			p.add(where, "it names %d witnesses; name %d, or none for the next in the charter", len(witnesses), c.witnessesEach())
			continue
		}
		for i, witness := range witnesses {
			switch {
			case witness < 0 || witness >= len(c.Nations):
				p.add(where, "the charter has no nation %d to be its witness", witness)
			case witness == giver:
				p.add(where, "it can't be its own witness")
			case slices.Contains(witnesses[:i], witness):
				p.add(where, "it names %s as a witness twice", c.Nations[witness].Name)
			default:
				givers[witness]++
			}
		}
	}
	for witness, count := range givers {
		if count > MostWitnessed {
			p.add(fmt.Sprintf("nation %d (%s)", witness, c.Nations[witness].Name), "it is a witness of %d nations; the limit is %d", count, MostWitnessed)
		}
	}
}

// witnesses adds nothing for a charter that names none, which so keeps its fingerprint.
func (t *transcript) witnesses(nations []Nation) {
	for giver, nation := range nations {
		for _, witness := range nation.Witnesses {
			t.text("witness")
			t.whole(int64(giver), int64(witness))
		}
	}
}

func (d *document) findWitnesses(c *Charter) error {
	for giver, nation := range d.Nations {
		for _, name := range nation.Witnesses {
			witness, err := c.FindNation(name)
			if err != nil {
				return fmt.Errorf("nation %d (%s): witnesses: %w", giver, nation.Name, err)
			}
			c.Nations[giver].Witnesses = append(c.Nations[giver].Witnesses, witness)
		}
	}
	return nil
}

func (d *document) nameWitnesses(c *Charter) error {
	for giver, nation := range c.Nations {
		for _, witness := range nation.Witnesses {
			if witness < 0 || witness >= len(c.Nations) {
				return fmt.Errorf("nation %s: the charter has no nation %d to be its witness", nation.Name, witness)
			}
			d.Nations[giver].Witnesses = append(d.Nations[giver].Witnesses, c.Nations[witness].Name)
		}
	}
	return nil
}
