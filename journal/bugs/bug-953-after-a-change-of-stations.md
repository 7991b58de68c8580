# Bugs 953 and 954: after a change of stations

A model that tested upgrades and the fix of bug 950 found them, each in 2 runs of 2 or more. Their scripts are in `bench/bugs`.

**953.** Once a station is removed and has heard so, `boreal up` no longer starts its folder, unless `roster save` was run on its charter first. That command needs a running nation.
The launcher knows of removals only from the charter's file (`launch/rosters.go`), and the station exits with `the charter has no station 6`. Ledgers 42 and 43 do the same.

**954.** With two stations of three down and no partner in reach, a station's new key gets 200. If the third station then loses its disk with the replicas, the new life lists the replaced key.
`RosterKept` (`node/rosters_heard.go`) takes one process's word, though a recovery reads only a majority of the stations.

## Fixes
- **953.** As it resumes, the launcher saves in the charter's file what the disks have heard of the rosters. `TestAnAccordResumesWithARosterThatWasNotSaved` holds that. The first fix only left such a station down, which missed replicas and addresses (956).
- **954.** It takes most of the nation's stations, or most replicas of a partner. `TestARosterThatNobodyElseHasIsNotConfirmed` now demands that.

## A check of the rewritten test
The fixes of bugs 956 and 1023 rewrote it. A second model, which wrote neither form, ran both, and took the fixes out one at a time.

`TestAnAccordResumesWithARosterThatWasNotSaved` (953) was `TestAStationWhoseDiskKnowsThatItIsShutOutIsNotStarted`. **Stricter:** it also demands that a station runs once its new key is in place.
It no longer looks at the removed station and the sound one in the start that lacks the key, but only in the next. The old form still passes.
The new one fails if the rosters are not gathered or not saved, if a removed station is started, and if one is started without its key.
