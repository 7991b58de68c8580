package escrow

// HeldByAll returns what Held would for each nation, in one walk through the hour.
func (b *Book) HeldByAll(slot Slot) []Runs {
	const usualRuns = 200 // in an hour, of all nations together
	held := make([]Runs, len(b.charter.Nations))
	for t := range b.Tenures(slot.Satellite, Hour(slot.Hour)) {
		if t.Holder == Nobody {
			continue
		}
		if held[t.Holder] == nil {
			held[t.Holder] = make(Runs, 0, 1+b.charter.Part(t.Holder, usualRuns))
		}
		held[t.Holder].Add(t.Run)
	}
	return held
}
