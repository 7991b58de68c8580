# Bug 145: an order is refused for good though its station was silent only for a moment

## How it showed
The check of promises found it, in `overload` with seed 2802 at 09e9c50. Two of the 3,682 cases that `true_refusals` examined were refused `no_pass`, though three or four partners' stations were up and had contacts in time.
The advice named the nation's own next contact. A few seconds later, orders got the earlier windows again. The machine was starved, and nobody was cut off.

## Cause
A station that has been silent for 1.2 s is unreachable, unless the leader itself has stalled (`node/line.go`). That is right for grants, but the ledger refused by the same list.
`courier.survey` held refusals back only if most stations were silent, and then only until the siblings had answered. A lender gets four seconds, in which the desk is told to try again.

The test shows that this rule gives such a refusal. That it gave those two is only probable: the checker's proxy, which carries partners' stations, may have been what was late.

## Fix
A tick names the unreachable stations that are in *doubt*: those that have been silent for under 4.2 s, counted from the start of the term at the earliest. As with a lender, silence does not count while the leader is itself missing beats. No grant counts on them.
Before the ledger saves a refusal, it looks for a window again as if they were back. If that gives another answer, or a wider range in which to borrow, nothing is saved and the desk gets 503.
The list replaces the flag `provisional` of [bug 16](bug-16-a-leader-that-reaches-nobody.md), which held up nearly every refusal. While the siblings are asked, all unreachable stations are in doubt.

An order for a place brings only some of its sightings, so the ledger can't tell what the station would change. It is not refused if any station was in doubt while those were picked, even one that is back by now.

The doubt has a lender's patience: 20 s, which grows back at a fifth of the rate. That is kept by nation, so a partner gains nothing by having its stations take turns, and can't use up what another's get.
A first fix (51c36c9) had no such bound, and was not kept.

## Tests
`TestAnOrderIsNotRefusedForAStationThatIsSilentForAMoment`, `TestANewLeaderWaitsAsLongForAStationThatItHasYetToHear`, `TestSilenceDoesNotCountAgainstAStationWhileTheLeaderIsStarved` and `TestAnOrderForAPlaceIsNotRefusedByASearchThatLackedAStationInDoubt`.
The bounds: `TestAStationThatStaysSilentIsSoonNoLongerInDoubt`, `TestStationsThatKeepFalteringHoldUpRefusalsOnlyPartOfTheTime` and `TestAStationInDoubtHoldsUpOnlyTheRefusalsThatItCouldChange`.
The three tests of `provisional` now say the same of the list.

## Cost
After a cut or the loss of a station, the refusals that it could change wait up to 3 s longer, and so do all of orders for places. The same holds for 2 s after an election while a station is down.
Meanwhile a refusal costs a second search. `Tick`, `Submit` and the totals have changed, and the ledger's version has risen.
