package mirror

// Total is Used, summed over the hours [fromHour, toHour) and over one satellite, or all if that is nil.
// It reads only the store, so it holds up no order.
func (m *Mirror) Total(of int, satellite *int, fromHour, toHour int64) (total Use) {
	n := nation(of)
	// A liar's sums count for no less than nothing, one by one. So those of an hour are gathered, with their deltas.
	sums, hour := map[int32]Use{}, uint64(0)
	endHour := func() {
		for _, u := range sums {
			total = total.plus(u.notNegative())
		}
		clear(sums)
	}
	add := func(on int32, u Use) {
		if satellite == nil || int(on) == *satellite {
			sums[on] = sums[on].plus(u)
		}
	}
	for key, value := range m.saved.Scan(n.key(partUse, uint64(fromHour)), n.key(partUse, uint64(toHour))) {
		if number := lastNumber(key[:len(key)-8]); number != hour {
			endHour()
			hour = number
		}
		if lastNumber(key) < firstDelta {
			var u Use
			unpack(value, &u.Seconds, &u.EnergyJ, &u.StorageMB)
			add(int32(lastNumber(key)), u)
			continue
		}
		for e := range editsIn(value, int64(hour)) {
			add(e.satellite, e.use)
		}
	}
	endHour()
	return total
}

// notNegative keeps a liar, who may free what it never claimed, from showing less than nothing.
func (u Use) notNegative() Use { return Use{max(u.Seconds, 0), max(u.EnergyJ, 0), max(u.StorageMB, 0)} }
