# Bugs 950 to 952: rosters and keys without a quorum of stations

A model that tested the fixes of bugs 823 and 832 found them, each in 2 runs of 2 or more. Their scripts are in `bench/bugs`.

**950.** Old disks that have heard no station, and so have not halted, answer 200 to a station's new key. When the newer disks are put back, no nation lists it, so the replaced key works again.
A running nation's only replica likewise gets 200 for its own new key while no station is up, and that is lost with its disk.
`confirmWrite` (`web/confirm.go`) drops the error of `Confirm` for these routes.

**951.** The same old disks answer 200 for the rosters and the stations, with a replaced key and a removed station and no mark, and `roster save` succeeds.
`unheldRoutes` (`web/confirm.go`) exempts those reads, though they tell of confirmed writes.

**952.** In a cut, disks from before a nation's first change of key don't halt, and neither does a newly founded one. So no order can be read until a partner is back, though all stations are up and the replica holds the new key.
The status blames the stations. The fix of bug 823 caused this: `cannotJudge` (`offsite/check.go`) also holds for a ledger that has only its charter key, which signed the head.

## Fixes

| bug | fix | test |
|---|---|---|
| 950 | A station's change that its quorum doesn't take gets 503, unless others show that they have the new roster. One was [too few](bug-953-after-a-change-of-stations.md). An only replica asks a quorum afresh before it changes itself. | `TestARosterThatNobodyElseHasIsNotConfirmed` |
| 951 | Those reads are marked `incomplete`, and the commands print that. They can't be refused, since they are needed to get stations back. The script now accepts the mark. | `TestDisksThatHaveHeardNoStationSayThatTheirRostersMayBeOld` |
| 952 | A head that proves a loss is judged, whatever keys it bears. | `TestDisksFromBeforeTheFirstNewKeyHalt` |

Each test failed without its fix. Waiting for the quorum itself would not do for 950: with one or two stations, every change takes the quorum away until the new process is started.
An only replica can't ask afterwards, since each handshake then shuts it out. So if its stations die between its question and its change, only the file that `roster save` writes has that.
