package ledger

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// Used returns the quota that an order has taken within a span, as its partners' mirrors count it. Its seconds
// include its slew. Its energy and storage count where its window starts.
func (o *Order) Used(c *charter.Charter, span escrow.Run) (seconds int64, budget charter.Budget) {
	if !o.State.Claims() && !o.Reason.MayHaveRun() || o.State.Ended() && o.stranded(c.HorizonS) {
		return 0, budget
	}
	if span.Start <= o.Start && o.Start < span.End {
		budget = charter.Budget{EnergyJ: o.Request.EnergyJ, StorageMB: o.Request.StorageMb}
	}
	taken := o.Window()
	taken.Start -= c.Satellites[o.Satellite].SlewS
	return taken.Clip(span).Len(), budget
}

// KeptFrom returns the start of the first hour of which the retention has surely taken no order or deed.
func (l *Ledger) KeptFrom() int64 {
	// Deeds are forgotten as the hour turns, but orders all the time, and by a retention that may have changed since.
	return max(l.totals.KeptFromHour+2, (l.Settled()-l.totals.Policy.RetentionS)/escrow.HourS+1) * escrow.HourS
}

// WholeFrom returns the time from which no former life can have granted an order that the ledger lacks.
func (l *Ledger) WholeFrom() int64 { return l.life.WitnessFromHour(l.charter.HorizonS) * escrow.HourS }
