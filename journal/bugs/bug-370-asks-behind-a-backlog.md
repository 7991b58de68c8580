# 370: a returning nation's asks go unanswered

**Narrowed, and open. Found by** a model that timed a nation's return on a thin link. Its first loan took over 20 s, and lenders lent again for each repeat.

**Cause.** Until an owner is heard directly, the feed also follows its authority by the route that asks take. That is meant for a detour. As a cut ended, the backlog could set out on the direct route.

**Fix,** from the [held-back work](../work-that-did-not-land.md): the feed's streams take that route only while it is a detour (`TestALogIsStreamedOnlyOverADetour`). There, no loan came for 20 s in 4 runs of 11 before, and in none of 48 after.

**Still open.** In 4 of those 48 the first loan took 2 to 2.5 s, where it usually takes 0.8. On a real detour the log and the asks still share one tunnel.
So `TestAReturningNationBorrowsBeforeItsBacklogOfDeedsIsIn` is allowed to fail.
