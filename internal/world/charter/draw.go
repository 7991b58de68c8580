package charter

// Draw is the energy and storage that a satellite of this kind uses in some seconds of work. An order
// that doesn't say what it needs is booked for this.
func (k Kind) Draw(seconds int64) Budget {
	if k == Relay {
		return Budget{EnergyJ: 50 * seconds, StorageMB: 5 * seconds}
	}
	return Budget{EnergyJ: 200 * seconds, StorageMB: 100 * seconds}
}
