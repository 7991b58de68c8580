# Bug 931: after a stop of two seconds, a final refusal rests on a lifted blackout

**Found by** a model that tested the fix of [bug 846](bug-846-quick-restart-refuses-on-a-lifted-blackout.md).

**How it shows.** A pilot lifts a blackout while a partner has lost two replicas of three, or has all of them paused. The partner is back 1.8 s later. Its first orders are refused for good,
though they were sent over 1.5 s after the lift. After a stop of 5 s none is.

**Cause.** `proposeUnchecked` stamps a batch with the term before Raft parks it. So a batch that waits for an election bears the old term, and is applied first in the new one.
A pause needs no election at all, and the ledger doubts its news only after `freshFor`, which is 2.5 s.

**Script.** `bench/bugs/931-short-stop-refuses-on-a-lifted-blackout/run`.

**Fix, in part.** A batch that comes over a third of `freshFor` after the last one puts every partner's log in doubt. That mended the kills, but not the pause: the leader's first tick went by heartbeats that had waited in its sockets.
So for half a second after a pause of over a second, the leader takes no log for read. A try that only doubted a log while its entries were being taken in changed nothing.

**What that left.** News could still be as old as a partner's silence may be before it counts, about 2 s. At real speed the ledger counts whole seconds, so a tester still got a final refusal after 3 of 16 pauses of 1.3 s, and 1 of 16 of 1.7 s.
A short cut does the same. A lower threshold would only narrow the gap.

**Fix.** An order whose refusal would be final, and would not be if partners' news were old, waits for the leader (`control/lifts.go`). That refuses it once it has heartbeats which those partners wrote after it came.
If a partner falls silent instead, the refusal names it and may be tried again. Outages and the nation's own revocation go the same way. No order that has a window waits.
A heartbeat is dated by the quickest of late, less a round trip and its signer's lag, so a partner's wrong clock does no harm on a direct link.

**Cost.** Such a refusal took 600 ms in virtual time, at a round trip of 80 ms. Heartbeats are signed anew, and replicas confirm that they are current, each twice a second. The orders after it in its batch wait too.

**Not taken.** To make every such refusal retryable would have desks try a closed satellite for ever. A challenge would take only a round trip, but is a new call, and one for each order of a flood.

**Tests.** `TestNoRefusalForABlackoutIsFinalJustAfterAShortStop` and `TestOnlyOneLongPauseLeavesNewsUnreadAndOnlyForAMoment`. Only the script shows the pause from end to end.

`TestNoRefusalIsFinalForABlackoutWhoseLiftIsOnItsWay` has a sound link. `TestNoRefusalIsFinalForABlackoutThatWasLiftedASecondAgo` passes unchanged, on real replicas in virtual time, with a cut in place of the pause.
