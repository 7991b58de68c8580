package main

import "fmt"

// retire has four nations retire a busy satellite at once, while the fifth is cut off and goes on granting there.
func retire(r *Play) {
	const retired = 3
	r.load(0, 40, spread(60))
	r.fault(4, 16, cut(4))
	r.until(8)
	proposed := r.now()
	fleet := func(nation int, args ...string) []byte {
		return r.command(nation, append(append([]string{"fleet"}, args...), "--json")...)
	}
	change := as[struct{ ID string }](fleet(0, "retire", fmt.Sprint(retired), "--at", "now"), nil)
	r.until(10)
	fleet(1, "vote", change.ID)
	fleet(2, "vote", change.ID)
	r.note(Fault{Do: "retired", Proc: satellite(retired), From: proposed, To: r.now()})
}

// retirement gives a satellite's, if that had been proposed by some moment.
func (f *Facts) retirement(s int, by float64) *Fault {
	return f.fault(0, by, func(x *Fault) bool { return x.Do == "retired" && x.Proc == satellite(s) })
}

// checkRetired: ten undisturbed seconds after a retirement has its votes, nobody grants on that satellite. No other order is blamed on one.
func checkRetired(f *Facts, v *Finding) {
	for _, l := range f.whole() {
		o := l.Final
		if o == nil || o.Satellite == nil {
			continue
		}
		x := f.retirement(*o.Satellite, forever)
		if x == nil {
			v.expect(o.Reason != "retired", "%v is blamed on a retirement that nobody proposed", l)
		} else if f.fault(l.sent()-10, l.sent(), func(*Fault) bool { return true }) == nil && l.sent() > x.To {
			v.expect(o.Window == nil, "%v was granted on a satellite that was retired at %.1f s", l, x.To)
		}
	}
}

var fleetPlants = []Plant{
	{"retired", "a nation grants on a retired satellite", func(f *Facts) {
		f.Faults = []*Fault{{Do: "retired", Proc: satellite(*f.plain().Final.Satellite), From: 0, To: 1}}
	}},
	{"retired", "an order is blamed on no retirement", func(f *Facts) { end(f.unrun(f.plain()), "expired", "retired") }},
}
