# Bug 145: an order is refused for good though its station was silent only for a moment

Open. It was found too late for a fix to be reviewed.

## How it showed
The check of promises found it, in `overload` with seed 2802 at 09e9c50. Two of the 3,682 cases that `true_refusals` examined were refused `no_pass`, though three or four partners' stations were up and had contacts in time.
The advice named the nation's own next contact. A few seconds later, orders got the earlier windows again. The machine was starved, and nobody was cut off.

## Cause
A station that has been silent for 1.2 s is unreachable, unless the leader itself has stalled (`node/line.go`). That is right for grants, but the ledger refuses by the same list.
`courier.survey` holds refusals back only if most stations are silent, and then only until the siblings have answered. A lender gets four seconds, in which the desk is told to try again.

The test shows that this rule gives such a refusal. That it gave those two is only probable: the checker's proxy, which carries partners' stations, may have been what was late.

## Fix
None has landed. One is left to try, which the history keeps as 51c36c9: `survey` marks a tick as provisional while any unreachable station has been silent for less than `unreachableAfter + hearAgainWithin`.
No grant then counts on that station, and what would be refused gets 503. With that, the test and the rest of `node`'s short tests pass. It has not been run with real processes.

It is not whole. A provisional tick holds up nearly all refusals and queueing, whichever station an order needs. So one station that speaks every four seconds could hold them up most of the time.
It needs a bound like a lender's patience (`node/vigil.go`), or should hold up only the orders that the station could serve.

## Tests
`TestAnOrderIsNotRefusedForAStationThatIsSilentForAMoment`, which is expected to fail. It sets the time at which the station was last heard, and so rests on no race.

## Cost
With the fix, refusals would wait up to 3 s longer after each cut or loss of a station. Not measured.
