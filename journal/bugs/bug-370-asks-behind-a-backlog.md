# 370: a returning nation's asks went unanswered

**Found by** a model that timed a nation's return on a thin link. Its first loan took over 20 s, and lenders lent again for each repeat.

There were three causes. The times are virtual, on links of 0.5 Mbit/s with a backlog of 3,600 deeds.

| cause | fix | the first loan, before and after |
|---|---|---|
| Until an owner is heard directly, the feed also follows its authority by the route that asks take. As a cut ended, the backlog could set out on the direct route. | The feed's streams take that route only while it is a detour. This is from the [held-back work](../work-that-did-not-land.md). | none for 20 s in 4 runs of 11; then in none of 48 |
| On a real detour, the logs and the asks shared a tunnel, and the tunnels shared the connection on which the go-between is asked. | A detour's streams have their own tunnel, over their own connection. | 11 s; 0.7 s |
| Links come back one by one. A witness delivered nothing to a borrower that it did not hear yet. The borrower's reminder was then set by a round trip that the cut had inflated. | Witnesses deliver all the same, and a reminder goes by the present round trip. | over 2 s in 5 runs of 100; then in none |

**A wrong guess** was that the third came of the second. With separate tunnels it was as frequent.

**Cost.** A detour that carries a log takes two more connections, and their handshakes before its first chunk.

**Tests.** `TestALogIsStreamedOnlyOverADetour`, `TestANationOnADetourBorrowsBeforeItsBacklogOfDeedsIsIn`, `TestAReminderDoesNotWaitOutARoundTripThatACutHasInflated` and `TestAReturningNationBorrowsBeforeItsBacklogOfDeedsIsIn`.
