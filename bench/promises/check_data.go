package main

import "slices"

// Data is where an order's data is said to be.
type Data struct {
	State, Reason  string
	Expected, Came *struct {
		Station int
		At      Stamp
	}
}

// checkData: an order's word on its data agrees with its satellite's log, and comes within two undisturbed orbits.
func checkData(f *Facts, v *Finding) {
	left, contacts := map[[2]int][]*BoardEvent{}, f.calmContacts()
	for _, e := range f.Board {
		if e.Data != nil {
			left[[2]int{e.Nation, e.Data.Order}] = append(left[[2]int{e.Nation, e.Data.Order}], e)
		}
	}
	for _, l := range f.whole() {
		o := l.Final
		if o == nil || o.Window == nil || len(l.Grants) > 1 {
			continue
		}
		if o.Data == nil {
			v.expect(len(l.Runs) == 0 || l.Runs[0].Command.Storage == 0, "%v ran, and says nothing of its data", l)
			continue
		}
		events := left[[2]int{l.Nation, o.Serial}]
		switch d := o.Data; {
		case d.State == "down":
			v.expect(d.Came != nil && slices.ContainsFunc(events, func(e *BoardEvent) bool {
				return e.Event == "downlinked" && e.Data.Station == d.Came.Station && Stamp(e.Data.At) == d.Came.At
			}), "%v says that its data came down as %v, which its satellite never logged", l, d.Came)
		case d.State == "lost":
			v.expect(len(events) > 0 && events[0].Event == "erased", "%v says that its data is lost, which was not erased", l)
		case d.State == "on_board" && len(events) > 0:
			v.expect(!f.heardTwice(contacts[*o.Satellite], events[len(events)-1].At), "%v still awaits data that left long ago", l)
		case d.State == "unknown" && d.Reason != "no_news":
			v.expect(d.Reason == "no_record" && f.stopped(satellite(*o.Satellite), 0, forever), "%v doesn't know where its data is, though its satellite never stopped", l)
		case d.Expected != nil:
			v.expect(d.Expected.At > o.Window.End, "%v expects its data before its window ends", l)
		}
	}
}

func (f *Facts) dataThatCame() *Data {
	return first(f.Lives, func(l *Life) bool {
		return plain(l) && l.Runs[0].At < 30 && l.Final.Data != nil && l.Final.Data.Came != nil
	}).Final.Data
}

var dataPlants = []Plant{
	{"data", "data came down at another station", func(f *Facts) { f.dataThatCame().Came.Station++ }},
	{"data", "data that came down is called lost", func(f *Facts) { f.dataThatCame().State = "lost" }},
	{"data", "data is unknown after a mere cut", func(f *Facts) {
		*f.dataThatCame() = Data{State: "unknown", Reason: "no_record"}
		f.blame(Fault{Do: "cut", Nations: []int{0}, From: 1, To: 2})
	}},
	{"data", "data stays on board for good", func(f *Facts) { f.dataThatCame().State = "on_board" }},
}

// calmContacts gives each satellite's.
func (f *Facts) calmContacts() [][]float64 {
	calm := 0.0
	for _, x := range f.Faults {
		calm = max(calm, x.To+grace)
	}
	contacts := make([][]float64, f.Satellites) // the cutoffs of those that took place once all was calm
	for _, e := range f.Stations {
		if cutoff := f.wall(Stamp(e.Start) - 90); e.complete() && cutoff > calm && e.At < f.Ended-2 {
			contacts[e.Satellite] = append(contacts[e.Satellite], cutoff)
		}
	}
	return contacts
}

// heardTwice says whether two groups of overlapping contacts follow a moment. They give a restarted satellite the time to be told, and to answer.
func (f *Facts) heardTwice(cutoffs []float64, after float64) bool {
	since := slices.DeleteFunc(slices.Clone(cutoffs), func(t float64) bool { return t < after })
	return len(since) >= 2 && slices.Max(since)-slices.Min(since) >= 1800/f.Speed
}
