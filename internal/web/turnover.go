package web

import (
	"context"
	"iter"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
)

// sumDays reads the nation's own loans from its ledger, and its partners' from the mirror.
func (s *server) sumDays(ctx context.Context, q *SpanQuery) (view client.Loans, err error) {
	const dayS = 24 * escrow.HourS
	from, to, wrong := q.span(max(0, toUnix(q.To)-30*dayS), endOfTime)
	if wrong != nil {
		return view, wrong
	}
	firstDay, endDay := from/dayS, (to+dayS-1)/dayS
	byGiver := make([][]escrow.Turnover, len(s.charter().Nations))
	add := func(giver int, days iter.Seq2[int, escrow.Turnover]) {
		byGiver[giver] = make([]escrow.Turnover, len(byGiver))
		for receiver, day := range days {
			if receiver < len(byGiver) {
				byGiver[giver][receiver] = byGiver[giver][receiver].Plus(day)
			}
		}
	}
	if err := s.browse(ctx, func(a ledger.Archive) error { add(s.nation, a.Turnovers(firstDay, endDay)); return nil }); err != nil {
		return view, err
	}
	err = s.readMirror(func(m *mirror.Mirror) {
		for _, giver := range s.partners() {
			add(giver, m.Turnovers(giver, firstDay, endDay))
			view.Partial = view.Partial || m.SkippedDeeds(giver) > 0
		}
	}, s.partners()...)
	for giver, sums := range byGiver {
		for receiver, sum := range sums {
			if sum.Deeds > 0 {
				view.Loans = append(view.Loans, client.Loan{Giver: giver, Receiver: receiver, Deeds: int(sum.Deeds),
					Amounts: client.Amounts{Seconds: sum.Seconds, EnergyJ: sum.EnergyJ, StorageMB: sum.StorageMB}})
			}
		}
	}
	return view, err
}
