# Bug 241: a refusal of an order for a place waited for stations that could not have helped it

## How it showed
The check of promises broke `no_stall` in `chaos` with seed 4101, in both of two runs. One order waited 6.3 s to be refused `behind_lane`, and in the other run one waited 6.8 s for `no_time`.
A reviewer traced the first. It is not [bug 197](bug-197-waiting-for-witnesses-that-stay-away.md), and the cut that had just ended had no part in it.

The order was for a place, and was told twelve times that its nation was finding out which stations it reaches. Three stations had been wiped, killed and paused, at 17.2, 19.3 and 19.4 s.
Their doubts ran on from one another, from about 18.3 to 23.6 s. With real processes and no cut, two stations that were paused 2.5 s apart held such an order up for 5.1 s.

## Cause
Since [bug 145](bug-145-a-station-that-is-silent-for-a-moment.md), no order for a place was refused while any station was in doubt.

## Fix
The search asks of each sighting whether stations matter to it (`stationsMatter`). They don't if it is behind the lane, or if no station that is heard or in doubt has a contact in time.
The order above is now refused at once. Seed 4101 held in both of two runs, with about 60 answers of 503 where it had 362.
With real processes, 162 places were ordered during each of six pauses of stations. Those that were refused were refused alike once the stations were back.

**Still open:** a sighting that lacks only quota waits for every station in doubt, as the `no_time` order probably did. So that seed may break again.
A fix would ask whether the station's contacts widen the range in which to borrow. It was not built. The test of bug 145 for places demands this very wait, and would have to be replaced.

## Tests
`TestAStationInDoubtHoldsUpOnlyTheOrdersForPlacesThatItCouldHelp` fails without the fix. `TestAnOrderForAPlaceThatLacksQuotaWaitsForNoStationThatCannotHelp` is expected to fail.

## Cost
While a station is in doubt, each sighting without a pass costs a look through its satellite's contacts.

## Review
Nothing broke, by the code. It was not tried again on real processes. The test fails without the fix, and passed 300 times in a row.
A sighting is behind the lane only if the lane's end alone leaves it no room, which no station changes. `MayReach` counts every contact that a station's return could add.
