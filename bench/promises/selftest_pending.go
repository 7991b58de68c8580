package main

// ownDeed gives a deed of nation 0 that has arrived, as each of that nation's lists has it.
func (f *Facts) ownDeed() (shown []*Deed) {
	lists := f.deedLists()[0]
	id := first(lists[0].Deeds, func(d *Deed) bool { return d.Giver == 0 && !d.InTransit }).DeedID
	for _, l := range lists {
		shown = append(shown, l.ByID[id])
	}
	return shown
}

// lendBehindCut adds a pending loan to the last list of nation 0, which has long been cut off.
func (f *Facts) lendBehindCut() *Deed {
	f.blame(Fault{Do: "cut", Nations: []int{0}, From: 1, To: forever})
	c := first(f.tagged("deeds", "final"), func(c *Call) bool { return c.Nation == 0 })
	d := &Deed{DeedID: DeedID{0, 1, 1e6}, Receiver: 1, Hour: missionStart + 50*hour, Pending: true, InTransit: true}
	c.Deeds = append(c.Deeds, d)
	return d
}

var pendingPlants = []Plant{
	{"all_or_nothing", "a deed is pending after its hour", func(f *Facts) {
		for _, d := range f.ownDeed() {
			d.Pending, d.Hour = true, missionStart
		}
	}},
	{"deeds_advance", "a deed that had arrived is in transit again", func(f *Facts) { d := f.ownDeed(); d[len(d)-1].InTransit = true }},
	{"deeds_advance", "a deed has arrived, and its receiver lacks it", func(f *Facts) {
		gone := f.ownDeed()[0]
		for _, c := range f.ByOp["deeds"] {
			drop(&c.Deeds, func(d *Deed) bool { return d.DeedID == gone.DeedID && c.Nation == d.Receiver })
		}
	}},
	{"witnesses", "a deed is countersigned behind a cut", func(f *Facts) { f.lendBehindCut().Pending = false }},
	{"witnesses", "a loan is debited long after a cut fell", func(f *Facts) { f.lendBehindCut() }},
	{"witnesses", "a deed stays pending among willing witnesses", func(f *Facts) {
		d := f.ownDeed()
		d[len(d)-1].Pending = true
		first(f.tagged("deeds", "before"), func(c *Call) bool { return c.Nation == 0 }).Got -= 20
	}},
}
