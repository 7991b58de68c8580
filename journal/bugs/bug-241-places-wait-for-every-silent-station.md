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

At first a sighting that lacked only quota still waited for every station in doubt, as the `no_time` order probably did. Now the ledger says whether it is short anyway (`ShortAnyway`).
It is, unless such a station has a contact that would widen the range in which to borrow, or the range has free quota that the search passed over because its last contact had no room.
The test of bug 145 for places demanded the old wait, and was [replaced](../replaced-tests-earlier.md#the-test-that-bug-241-replaced). Seed 4101 held in both of two more runs.

## Tests
`TestAStationInDoubtHoldsUpOnlyTheOrdersForPlacesThatItCouldHelp` fails without the first part, and `TestAnOrderForAPlaceThatLacksQuotaWaitsForNoStationThatCannotHelp`, which only lost its mark, without the second.
`TestASightingThatIsShortAnywayGetsTheSameAnswerOnceTheStationsAreBack` compares the ledger's word with what the stations' return does give. It fails without either exception.

## Cost
While a station is in doubt, each sighting without a pass costs a look through its satellite's contacts, and each that lacks quota a second search. An order that a station could help still waits for it.

## Review of the first part
Nothing broke, by the code. It was not tried again on real processes. The test fails without the fix, and passed 300 times in a row.
A sighting is behind the lane only if the lane's end alone leaves it no room, which no station changes. `MayReach` counts every contact that a station's return could add.

## Review of the second part
Nothing broke. Both tests of the node fail without it. With real processes, 40 places were ordered beyond the nation's share during each of six pauses of stations.
Of those, 124 were granted, 112 were refused at once, and 4 waited for the station and were refused then. Each that was refused was refused alike once the station was back.
