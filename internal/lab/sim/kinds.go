package sim

// A seed's remainders say what its run has besides the usual orders and faults. The divisors share no factor, so the kinds meet in every mix.

// firstMixedSeed is the first that may have any of these. The seeds before it, which tests name, keep their runs,
// and so do as many from firstTreacherousSeed on.
const firstMixedSeed = 10_000_000

func (w *world) oneIn(seeds, remainder uint64) bool {
	return w.Seed%firstTreacherousSeed >= firstMixedSeed && w.Seed%seeds == remainder
}

// hurried runs have urgent orders, replacements and all-or-nothing batches.
func (w *world) hurried() bool { return w.oneIn(3, 1) }

// hasCampaigns is never true of a physical run, since a campaign's sightings are made up.
func (w *world) hasCampaigns() bool { return w.oneIn(7, 4) && !w.physical() }

// hasSmallShares is for shares so small that they are dealt in pieces.
func (w *world) hasSmallShares() bool { return w.oneIn(11, 3) && !w.treacherous() }

// worldwide runs have nine nations in three regions, whose charter names the nearest as witnesses.
func (w *world) worldwide() bool { return w.oneIn(16, 7) && !w.treacherous() }

// stationsNameHoldings is true of every mixed seed. The others have stations of wire 13, which are sent each segment whole.
func (w *world) stationsNameHoldings() bool { return w.oneIn(1, 0) }
