package ledger

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// An offer is the promised deeds that a run of Decides shares. A desk's plan has hundreds of orders on the same few, so
// those are sent, parsed and tried once. Any other command ends the offer, since it may change the book.
type offer struct {
	under  *msg.WordID
	deeds  []offered
	trials []offerTrial
}

type offered struct {
	*escrow.Deed
	digest []byte
}

type offerTrial struct {
	deeds []offered
	trial *escrow.Trial // nil if the book would not honour them all
}

// next returns the offer that stands for a command. d is nil unless that is a Decide.
func (o *offer) next(book *escrow.Book, d *Decide) *offer {
	if d == nil {
		return nil
	}
	if d.Promised == nil || d.Promised.AsBefore {
		return o
	}
	o = &offer{under: d.Promised.Under}
	for _, body := range d.Promised.Deeds {
		if deed, err := book.Parse(&msg.Signed{Body: body}); err == nil {
			o.deeds = append(o.deeds, offered{deed, digestOf(deed)})
		}
	}
	return o
}

// try returns the book as it would be with some of the offer's deeds, or nil.
func (o *offer) try(book *escrow.Book, deeds []offered) *escrow.Trial {
	for _, tried := range o.trials {
		if slices.EqualFunc(tried.deeds, deeds, func(a, b offered) bool { return a.Deed == b.Deed }) {
			return tried.trial
		}
	}
	trial := book.Trial()
	if slices.ContainsFunc(deeds, func(d offered) bool { return trial.Add(d.Deed) != nil }) {
		trial = nil
	}
	o.trials = append(o.trials, offerTrial{deeds, trial})
	return trial
}
