# Bug 574: a replica that had missed an added satellite denied an accepted order

Fixed. Found by a model that tested the clients.

## How it showed
A follower was cut off, a satellite was added, and an order on it was accepted. The same request at that follower got a final 422, "there is no number 8 in this Accord", for as long as the cut lasted.
For ten seconds the follower also listed the old fleet.

## Cause
Reads passed a barrier, but checks of input came before it, and went by the replica's own copy of the fleet and rosters. The lists of satellites, stations and tracks had no barrier at all.

## The fix
`onCurrentFleet` in `web/current.go` lets no `invalid` out before a barrier, and runs the handler again if the barrier brought news of the fleet or rosters. It wraps every operation that `serve` adds,
and orders at each door, batches and watches. The three lists and STAPI's search now pass a barrier.

A barrier before every check would be simpler, but would cost each valid order a round trip. The first attempt missed the watch's `satellite`, which the test found.

## Cost
An invalid request, and those lists, take one round trip to the leader. Without a majority they get 503.

## Test
`TestAFollowerThatIsBehindGivesNoFinalAnswer`, in virtual time, at a follower that is cut off and at one that lags.
