package escrow

import "accord.example/boreal/internal/world/charter"

// Plus adds two budgets.
func Plus(a, b charter.Budget) charter.Budget {
	return charter.Budget{EnergyJ: a.EnergyJ + b.EnergyJ, StorageMB: a.StorageMB + b.StorageMB}
}

// Minus takes b from a. The result may be negative.
func Minus(a, b charter.Budget) charter.Budget {
	return charter.Budget{EnergyJ: a.EnergyJ - b.EnergyJ, StorageMB: a.StorageMB - b.StorageMB}
}

// Covers reports whether there is enough of both energy and storage.
func Covers(have, need charter.Budget) bool {
	return have.EnergyJ >= need.EnergyJ && have.StorageMB >= need.StorageMB
}

// NotNegative raises negative amounts to zero.
func NotNegative(b charter.Budget) charter.Budget {
	return charter.Budget{EnergyJ: max(b.EnergyJ, 0), StorageMB: max(b.StorageMB, 0)}
}

// Least returns the smaller energy and the smaller storage.
func Least(a, b charter.Budget) charter.Budget {
	return charter.Budget{EnergyJ: min(a.EnergyJ, b.EnergyJ), StorageMB: min(a.StorageMB, b.StorageMB)}
}

// Most returns the larger energy and the larger storage.
func Most(a, b charter.Budget) charter.Budget {
	return charter.Budget{EnergyJ: max(a.EnergyJ, b.EnergyJ), StorageMB: max(a.StorageMB, b.StorageMB)}
}

// Excess is how much more a has than b, of each where it has more.
func Excess(a, b charter.Budget) charter.Budget { return NotNegative(Minus(a, b)) }

// Scale multiplies a budget by a fraction, rounding towards zero.
func Scale(b charter.Budget, times, over int64) charter.Budget {
	return charter.Budget{EnergyJ: b.EnergyJ * times / over, StorageMB: b.StorageMB * times / over}
}
