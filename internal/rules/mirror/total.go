package mirror

// Total is Used, summed over the hours [fromHour, toHour) and over one satellite, or all if that is nil.
// It reads only the store, so it holds up no order.
func (m *Mirror) Total(of int, satellite *int, fromHour, toHour int64) (total Use) {
	n := nation(of)
	for key, value := range m.saved.Scan(n.key(partUse, uint64(fromHour)), n.key(partUse, uint64(toHour))) {
		if satellite == nil || lastNumber(key) == uint64(*satellite) {
			var u Use
			unpack(value, &u.Seconds, &u.EnergyJ, &u.StorageMB)
			total = total.plus(u.notNegative())
		}
	}
	return total
}

// notNegative keeps a liar, who may free what it never claimed, from showing less than nothing.
func (u Use) notNegative() Use { return Use{max(u.Seconds, 0), max(u.EnergyJ, 0), max(u.StorageMB, 0)} }
