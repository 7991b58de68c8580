package drill

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// Each of these spoils the record of a real drill, in which every promise held, as one fault of the
// Accord or of the drill would. The auditor's own tests have only records that are made by hand.
var faultsInARecord = []struct {
	check, what, says string
	plant             func(*record.Record)
}{
	{"transfers_are_whole", "a deed is never credited, and its giver is revoked in the end", "had not arrived", func(r *record.Record) {
		lost := r.Deeds[slices.IndexFunc(r.Deeds, func(d record.Deed) bool { return d.Number == 1 })]
		r.Deeds = slices.DeleteFunc(r.Deeds, func(d record.Deed) bool {
			return d.Giver == lost.Giver && d.Number == lost.Number && d.ListedBy == d.Receiver
		})
		for voter := range r.Charter.Nations {
			r.Votes = append(r.Votes, record.Vote{Motion: record.Motion{Revokes: true, Nation: lost.Giver, Mandate: lost.Mandate}, Voter: voter, Sent: r.Run.Read})
		}
		r.Run.CreditsRead += arrival + recoveryTimeout // as the reading waits for it
	}},
	{"runs_once", "an order runs ten minutes late", "ran late", func(r *record.Record) {
		firstLogged(r, onboard.Executed).WallMs += r.Run.Wall(r.Run.Began + 600).Milliseconds()
	}},
	{"grants_run", "two grants in five are missed", "did not run", func(r *record.Record) {
		for i := range r.SatelliteLog {
			if entry := &r.SatelliteLog[i]; entry.Event == onboard.Executed && entry.Command.Order%5 < 2 {
				expire(r, entry, "missed")
			}
		}
	}},
	{"endings_are_true", "no record, on a satellite that never restarted", "no restart", func(r *record.Record) {
		expire(r, firstLogged(r, onboard.Executed), "no_record")
	}},
	{"transfers_are_whole", "a deed on board that no nation lists", "no nation lists it", func(r *record.Record) {
		firstLogged(r, onboard.DeedApplied).Deed.Number += 1e6
	}},
	{"enough_happened", "an order is never sent", "never sent", func(r *record.Record) {
		dropped := r.Orders[slices.IndexFunc(r.Orders, func(o record.Order) bool { return o.State == record.Refused })]
		r.Orders = slices.DeleteFunc(r.Orders, func(o record.Order) bool { return o == dropped })
		r.Exchanges = slices.DeleteFunc(r.Exchanges, func(x record.Exchange) bool { return x.Nation == dropped.Nation && x.ID == dropped.ID })
	}},
	{"working_nations_grant", "a nation that was cut off rejects every order afterwards", "fitted its nation's own quota", func(r *record.Record) {
		cut := r.Faults[slices.IndexFunc(r.Faults, func(f record.Fault) bool { return f.Do == record.Cut })]
		rejected, serials := map[string]bool{}, map[uint64]bool{}
		for i, x := range r.Exchanges {
			if x.Nation == cut.Nations[0] && x.Verb == record.Submit && x.Due > cut.To+time.Second {
				if x.Order != nil {
					serials[x.Order.Serial] = true
				}
				r.Exchanges[i].Status, r.Exchanges[i].Order, rejected[x.ID] = http.StatusUnprocessableEntity, nil, true
			}
		}
		r.Exchanges = slices.DeleteFunc(r.Exchanges, func(x record.Exchange) bool { return x.Nation == cut.Nations[0] && rejected[x.ID] && x.Order != nil })
		r.Orders = slices.DeleteFunc(r.Orders, func(o record.Order) bool { return o.Nation == cut.Nations[0] && rejected[o.ID] })
		r.SatelliteLog = slices.DeleteFunc(r.SatelliteLog, func(e onboard.Entry) bool {
			return e.Nation == cut.Nations[0] && e.Command != nil && serials[e.Command.Order]
		})
	}},
}

// firstLogged is the earliest line of its kind on any satellite.
func firstLogged(r *record.Record, event onboard.Event) (first *onboard.Entry) {
	for i := range r.SatelliteLog {
		if entry := &r.SatelliteLog[i]; entry.Event == event && (first == nil || entry.WallMs < first.WallMs) {
			first = entry
		}
	}
	return first
}

// expire makes an order that ran expire instead, by its satellite's word and its owner's.
func expire(r *record.Record, ran *onboard.Entry, reason string) {
	ran.Event, ran.Reason = onboard.Expired, reason
	for i, o := range r.Orders {
		if o.Nation == ran.Nation && o.Serial == ran.Command.Order {
			r.Orders[i].State, r.Orders[i].Reason = record.Expired, reason
		}
	}
}

// requirePlantedFaultsFound plants each in a fresh copy of the record in a folder.
func requirePlantedFaultsFound(t *testing.T, dir string) {
	for _, fault := range faultsInARecord {
		t.Run(fault.what, func(t *testing.T) {
			result, err := Load(dir)
			if err != nil {
				t.Fatal(err)
			}
			fault.plant(result.Record)
			report, err := result.Judge()
			if err != nil {
				t.Fatal(err)
			}
			for _, f := range report.Checks {
				if said := strings.Join(f.Examples, "\n"); f.Check == fault.check && !strings.Contains(said, fault.says) {
					t.Errorf("%s should say %q, but says:\n%s", f.Check, fault.says, said)
				}
			}
		})
	}
}
