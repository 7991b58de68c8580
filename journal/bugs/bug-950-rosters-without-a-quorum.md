# Bugs 950 to 952: rosters and keys without a quorum of stations

A model that tested the fixes of bugs 823 and 832 found them, each in 2 runs of 2 or more. Their scripts are in `bench/bugs`.

**950.** Old disks that have heard no station, and so have not halted, answer 200 to a station's new key. When the newer disks are put back, no nation lists it, so the replaced key works again.
A running nation's only replica likewise gets 200 for its own new key while no station is up, and that is lost with its disk.
`confirmWrite` (`web/confirm.go`) drops the error of `Confirm` for these routes.

**951.** The same old disks answer 200 for the rosters and the stations, with a replaced key and a removed station and no mark, and `roster save` succeeds.
`unheldRoutes` (`web/confirm.go`) exempts those reads, though they tell of confirmed writes.

**952.** In a cut, disks from before a nation's first change of key don't halt, and neither does a newly founded one. So no order can be read until a partner is back, though all stations are up and the replica holds the new key.
The status blames the stations. The fix of bug 823 caused this: `cannotJudge` (`offsite/check.go`) also holds for a ledger that has only its charter key, which signed the head.
