package audit

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// At 10 s nation 0 grants on nation 1's promise of four seconds and 100 J. Nation 1 then loses its ledger.
func TestNoOrderMayRestOnAPromiseThatItsLenderLost(t *testing.T) {
	type variant struct {
		simulated, listed, keepsLedger bool
		awaits, dealtTo                int
		beyondShareJ                   int64
		diskFrom                       time.Duration
	}
	for name, change := range map[string]func(*variant){
		"the simulator has seen the deed":          func(*variant) {},
		"the simulator has seen no such deed":      func(v *variant) { v.listed = false },
		"the order takes more than the deed gave":  func(v *variant) { v.beyondShareJ++ },
		"the order names another lender":           func(v *variant) { v.awaits = 2 },
		"a drill could not see the deed":           func(v *variant) { v.simulated, v.listed = false, false },
		"a drill's order has a third's seconds":    func(v *variant) { v.simulated, v.listed, v.dealtTo = false, false, 2 },
		"a drill's order has more than two shares": func(v *variant) { v.simulated, v.listed, v.beyondShareJ = false, false, 1<<30 },
		"a drill's lender kept a later disk":       func(v *variant) { v.simulated, v.listed, v.diskFrom = false, false, 15*sec },
		"that disk has the deed":                   func(v *variant) { v.simulated, v.diskFrom = false, 15*sec },
		"a drill's lender lost nothing":            func(v *variant) { v.simulated, v.listed, v.keepsLedger = false, false, true },
	} {
		v := variant{simulated: true, listed: true, awaits: 1, dealtTo: 1, beyondShareJ: 100, diskFrom: 5 * sec}
		change(&v)
		sc := newScene(t)
		start := sc.dealt(0, v.dealtTo, 3000)
		sc.draft(0, 0, start).with(func(a *actor) {
			a.AwaitsLoansFrom, a.EnergyJ = []int{v.awaits}, sc.Charter.Share(0, 0).EnergyJ+v.beyondShareJ
			a.GrantTurn.Grants, a.EndTurn.Grants = 1, 1
		}).submit(10*sec).becomes(record.Expired, "loan_unconfirmed")
		if sc.Run.Simulated = v.simulated; v.listed {
			sc.lend(1, 0, start, 1, 100)
			sc.Deeds = sc.Deeds[:1]
			sc.Deeds[0].Pending = true
		}
		if !v.keepsLedger {
			sc.fault(record.Fault{Do: record.Rollback, Nations: []int{1}, Replicas: []int{0, 1, 2}, DiskFrom: v.diskFrom, From: 20 * sec, To: 22 * sec})
		}
		if !sc.blames(t, "within_quota", "claims second") || !sc.blames(t, "within_quota", "at most") {
			t.Errorf("the auditor misjudges the order when %s", name)
		}
	}
}
