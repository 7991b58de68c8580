# Bug 145: an order is refused for good though its station was silent only for a moment

## How it showed
The check of promises found it, in `overload` with seed 2802 at 09e9c50. Two of the 3,682 cases that `true_refusals` examined were refused `no_pass`, though three or four partners' stations were up and had contacts in time.
The advice named the nation's own next contact. A few seconds later, orders got the earlier windows again. The machine was starved, and nobody was cut off.

## Cause
A station that has been silent for 1.2 s is unreachable, unless the leader itself has stalled (`node/line.go`). That is right for grants, but the ledger refused by the same list.
`courier.survey` held refusals back only if most stations were silent, and then only until the siblings had answered. A lender gets four seconds, in which the desk is told to try again.

The test shows that this rule gives such a refusal. That it gave those two is only probable: the checker's proxy, which carries partners' stations, may have been what was late.

## Fix
A tick names the unreachable stations that are in *doubt*: those that have been silent for under 4.2 s, counted from the start of the term at the earliest, unless an earlier leader had given up on them. As with a lender, silence does not count while the leader is itself missing beats. No grant counts on them.
Before the ledger saves a refusal, it looks for a window again as if they were back. If that gives another answer, or a wider range in which to borrow, nothing is saved and the desk gets 503.
The list replaces the flag `provisional` of [bug 16](bug-16-a-leader-that-reaches-nobody.md), which held up nearly every refusal. While the siblings are asked, all unreachable stations are in doubt.

An order for a place brings only some of its sightings, so the ledger can't tell what the station would change. It is not refused if any station was in doubt while those were picked, even one that is back by now.

The doubt has a lender's patience: 20 s, which grows back at a fifth of the rate. That is kept by nation, so a partner gains nothing by having its stations take turns, and can't use up what another's get.
A first fix (51c36c9) had no such bound, and was not kept.

## Tests
`TestAnOrderIsNotRefusedForAStationThatIsSilentForAMoment`, `TestANewLeaderWaitsAsLongForAStationThatItHasYetToHear`, `TestSilenceDoesNotCountAgainstAStationWhileTheLeaderIsStarved` and `TestAnOrderForAPlaceThatLacksQuotaIsNotRefusedByASearchThatLackedAStationThatCouldHelp`.
The bounds: `TestAStationThatStaysSilentIsSoonNoLongerInDoubt`, `TestAnElectionPutsNoLostStationInDoubtAgain`, `TestStationsThatKeepFalteringHoldUpRefusalsOnlyPartOfTheTime` and `TestAStationInDoubtHoldsUpOnlyTheRefusalsThatItCouldChange`.
The three tests of `provisional` now say the same of the list.

## Cost
After a cut or the loss of a station, the refusals that it could change wait up to 3 s longer, and so do all of orders for places.
Meanwhile a refusal costs a second search. `Tick`, `Submit` and the totals have changed, and the ledger's version has risen.

## With real processes
- The cost shows with seed 2802 of `chaos-of-three`. A link is cut 1.7 s before another cut ends, and orders for places then wait up to 2.4 s for their refusals. That is over the 2 s that `no_stall` allows
  for 1% of orders. It would be less often if only the sightings that the silent stations could serve held such an order up, which has not been built.
- `overload` with seed 2802 was played on three processors, where it wants eight. Calls took 20 s, leaders kept changing, and it judges little. It had 37 untrue refusals while silence still counted
  against a station of a starved leader, and 4 of 3,220 after that. A station that is silent for longer than its doubt lasts is still taken for lost.

## Review
On real processes, a partner's station was paused for 2.5 and 3.5 s. Orders that only its pass could carry got 503 from about 1 s on, and 201 once it was back. None was refused.
The tests fail without the list, and without the rule for places. Places were not tried on real processes.
Orders for places now wait for fewer stations: see [bug 241](bug-241-places-wait-for-every-silent-station.md).
