package web

// A balance is summed when it is asked for, from the nation's orders, every nation's deeds, and the mirror's hourly
// totals. All three are read from disk, so no order waits for it.

import (
	"cmp"
	"context"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// sumWithin leaves time to say that a span is too long.
const sumWithin = writeWithin - 2*answerWithin

var errLongSum = tooLarge.say("that span has more than this replica can sum in %v; give a shorter one", sumWithin)

type balanceQuery struct {
	Satellite pick `query:"satellite"`
	SpanQuery
}

// A tally is a balance that is being summed.
type tally struct {
	client.Balance
	span     escrow.Run
	debts    map[[2]int]client.Debt // by pair, with the lower number as the debtor
	deadline time.Time
}

func (s *server) getBalance(ctx context.Context, q *balanceQuery) (client.Balance, error) {
	t, err := s.openTally(ctx, q)
	if err != nil {
		return client.Balance{}, err
	}
	if err := t.addShares(s.node.Edition()); err != nil {
		return client.Balance{}, err
	}
	for _, add := range []func(context.Context, *tally) error{s.addPartnersUse, s.addOwnUse, s.addDeeds} {
		if err := add(ctx, t); err != nil {
			return client.Balance{}, err
		}
	}
	return t.close(), nil
}

// openTally settles the span: the whole hours that the query touches, of those that the ledger can speak for.
func (s *server) openTally(ctx context.Context, q *balanceQuery) (*tally, error) {
	t := &tally{debts: map[[2]int]client.Debt{}, deadline: time.Now().Add(sumWithin)}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	now, err := s.node.AwaitNow(ctx)
	if err != nil {
		return nil, err
	}
	from, to, wrong := q.span(min(now, cmp.Or(seconds(q.To), now))-24*escrow.HourS, endOfTime)
	if wrong := cmp.Or(wrong, q.Satellite.check("satellite", len(s.node.Edition().Satellites))); wrong != nil {
		return nil, wrong
	}
	if err := s.catchUpOnQuota(ctx); err != nil {
		return nil, err
	}
	var keptFrom, wholeFrom int64
	if err := s.peek(func(l *ledger.Ledger) { keptFrom, wholeFrom = l.KeptFrom(), l.WholeFrom() }); err != nil {
		return nil, err
	}
	asked := wholeHours(max(from, s.charter.Start.Unix()), to)
	known := wholeHours(max(keptFrom, s.charter.Start.Unix()), now+s.charter.HorizonS)
	if t.span = asked.Clip(known); t.span.Len() <= 0 {
		return nil, invalid.about("from", "give a span that has some of the time from %s to %s; there are no records of any other",
			moment(known.Start).Format(time.RFC3339), moment(known.End).Format(time.RFC3339))
	}
	t.From, t.To, t.Satellite = moment(t.span.Start), moment(t.span.End), q.Satellite.pointer()
	if asked.Start < keptFrom {
		t.KeptFrom = moment(keptFrom)
	}
	for nation := range s.charter.Nations {
		t.Nations = append(t.Nations, client.Account{Nation: nation})
	}
	t.noteWholeFrom(s.nation, wholeFrom)
	return t, nil
}

func wholeHours(from, to int64) escrow.Run {
	return escrow.Run{Start: from / escrow.HourS * escrow.HourS, End: (to + escrow.HourS - 1) / escrow.HourS * escrow.HourS}
}

func (t *tally) noteWholeFrom(nation int, wholeFrom int64) {
	if wholeFrom > t.span.Start {
		t.Nations[nation].WholeFrom = moment(min(wholeFrom, endOfTime))
	}
}

func (t *tally) covers(satellite int) bool { return t.Satellite == nil || *t.Satellite == satellite }

// addShares sums the deal hour by hour, since a small share gets much of one hour and nothing of the next.
func (t *tally) addShares(c *charter.Charter) error {
	for satellite := range c.Satellites {
		served := t.span.Clip(escrow.Run{End: c.Satellites[satellite].ServesUntil()})
		if served.Len() <= 0 || !t.covers(satellite) {
			continue
		}
		if time.Now().After(t.deadline) {
			return errLongSum
		}
		if satellite >= c.Founders() {
			t.AddedSatellites++
		}
		for block := range c.Deal(satellite, served.Start, served.End) {
			t.Nations[block.Nation].Share.Seconds += block.End - block.Start
		}
		for hour := served.Start / escrow.HourS; hour*escrow.HourS < served.End; hour++ {
			servedS := served.Clip(escrow.Hour(hour)).Len()
			for nation := range t.Nations {
				addTo(&t.Nations[nation].Share, 1, amounts(0, escrow.Scale(c.DealtBudget(satellite, nation, hour), servedS, escrow.HourS)))
			}
		}
	}
	return nil
}

func (s *server) addPartnersUse(_ context.Context, t *tally) error {
	for nation := range t.Nations {
		if nation == s.nation {
			continue
		}
		account := &t.Nations[nation]
		account.Unheard = !s.node.Feed().Hears(nation)
		err := s.readMirror(func(m *mirror.Mirror) {
			account.Used = client.Amounts(m.Total(nation, t.Satellite, t.span.Start/escrow.HourS, t.span.End/escrow.HourS))
			t.noteWholeFrom(nation, m.WholeFrom(nation))
		}, nation)
		if err != nil {
			return err
		}
	}
	return nil
}

// inSteps calls step until it has no more to read. Each step has a view of its own, since a replica
// can't take its leader's snapshot while a view is open.
func (s *server) inSteps(ctx context.Context, t *tally, step func(ledger.Archive) (more bool)) (err error) {
	for more := true; more && err == nil; {
		if time.Now().After(t.deadline) {
			return errLongSum
		}
		ctx, cancel := context.WithTimeout(ctx, answerWithin)
		var why string
		why, err = s.markingIncomplete(ctx, s.browse, func(archive ledger.Archive) error { more = step(archive); return nil })
		t.Incomplete = cmp.Or(t.Incomplete, why)
		cancel()
	}
	return err
}

func (s *server) addOwnUse(ctx context.Context, t *tally) error {
	search := ledger.Search{
		Satellite: t.Satellite, HorizonS: s.charter.HorizonS,
		During: &escrow.Run{Start: t.span.Start, End: t.span.End + escrow.HourS}, // a later window's slew may lie in the span
		States: []msg.State{msg.State_HELD, msg.State_ACCEPTED, msg.State_SEALED, msg.State_ON_BOARD, msg.State_EXECUTED, msg.State_EXPIRED},
	}
	return s.inSteps(ctx, t, func(archive ledger.Archive) bool {
		fleet, looks := s.node.Edition(), 0
		for serial, o := range archive.Search(search) {
			if looks++; looks > maxLooks {
				search.From = serial
				return true
			}
			if o != nil {
				addTo(&t.Nations[s.nation].Used, 1, amounts(o.Used(fleet, t.span)))
			}
		}
		return false
	})
}
