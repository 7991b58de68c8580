# Bugs 856 and 860: a search and a watch were answered from old disks

Found by a model that tested the API's doors.

| bug | how it showed | cause |
|---|---|---|
| 856 | Before any station was heard, STAPI's search offered a closed satellite, also to a revoked token. | Every POST at that door skipped the wait for the stations, though only an order waits by itself. |
| 860 | A halted nation that had not read its copy showed a cancelled order as `accepted` in a watch. | A watch is a raw route, so it never reached `awaitCopy`. |

## Fix
Both wait as other reads do. `TestASearchAndAWatchWaitUntilTheCopyIsRead` fails without that.

## Cost
Without most stations a STAPI search gets 503, as `/v1/opportunities` does. So does a watch at a halted nation that has not read its copy.
