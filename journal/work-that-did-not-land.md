# The work that did not land

After `43124bd` came a large body of features and speed work, which did not pass CI. It is kept in the history as commit `ff3034a`, and none of
it is in the tree. We went back to `43124bd` and turned to its bugs. Each has a file here, `bug-NN-….md`, once it is fixed or tried, and those that are
open are under [Known issues](../README.md#known-issues).

From `ff3034a` we took only ideas, fixes and tests for those bugs. Its journal also showed three that were on no list:
[102](bug-102-replicas-differ-over-the-queue.md), [103](bug-103-a-slow-mirror-calls-itself-filled.md) and [105](bug-105-a-gift-after-a-fallen-loan.md).
A lead from its page on the clocks became [108](bug-108-a-reply-that-fills-its-share.md). Two about void deeds and cuts lost their subject with [countersigning](countersigning.md).

## Leads that have not been tried here
Its `docs/limits.md`, and its journal's pages on sweeps and attacks, report these. Each may be here too, and none has been reproduced.

| where there | what | what it cost |
|---|---|---|
| `sweeping-seeds.md` | At 600 bit/s, a satellite that lost its disk gets orders back out of turn or with an old time, and a proof grows after a deed has fallen. | An order expires |
| `attacking-the-carriage.md` | An order's only booking waits for a paced refresh, and a cut comes first. | An order expires |
