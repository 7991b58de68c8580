package main

import "testing"

// Order b had serial 2, and has 9 since its second attempt. The list is read from 10 s to 12 s.
func TestOnlyAnOrderThatIsTriedAgainDuringAListKeepsItsPlace(t *testing.T) {
	a, b, c := &Order{Request: Request{ID: "a"}, Serial: 1}, &Order{Request: Request{ID: "b"}, Serial: 9}, &Order{Request: Request{ID: "c"}, Serial: 3}
	for name, test := range map[string]struct {
		triedAgain float64
		list       []*Order
		sound      bool
	}{
		"in its old place":            {11, []*Order{a, b, c}, true},
		"in its new place":            {11, []*Order{a, c, b}, true},
		"in both":                     {11, []*Order{a, b, c, b}, false},
		"in neither":                  {11, []*Order{b, a, c}, false},
		"tried again before the list": {9, []*Order{a, b, c}, false},
	} {
		list := &Call{Sent: 10, Got: 12, Decoded: Decoded{Orders: test.list}}
		f := &Facts{Record: new(Record), ByOp: map[string][]*Call{"orders": {list}}, ByID: map[idKey]*Life{
			{0, "b"}:                     {Saved: test.triedAgain},
			{0, "b" + beforeLastAttempt}: {Seen: []Sight{{Order: &Order{Serial: 2}}}},
		}}
		v := new(Finding)
		if checkPaging(f, v); (v.Violations == nil) != test.sound {
			t.Errorf("%s: %v", name, v.Violations)
		}
	}
}

// Replica 0 is dead, and eight orders go unanswered in 15 s.
func TestOrdersToADeadReplicaAloneShowNoSilence(t *testing.T) {
	for lastAt, sound := range []bool{true, false} {
		f := &Facts{ByOp: map[string][]*Call{}, Record: &Record{Header: Header{Size: Size{Nations: 1}, Ended: 15,
			Faults: []*Fault{{Do: "kill", Proc: replica(0, 0), To: 15}}}}}
		for i := range 8 {
			f.ByOp["order"] = append(f.ByOp["order"], &Call{Sent: float64(i), Got: float64(i), Replica: i / 7 * lastAt})
		}
		v := new(Finding)
		if checkAvailable(f, v); (v.Violations == nil) != sound {
			t.Errorf("with the last at replica %d: %v", lastAt, v.Violations)
		}
	}
}
