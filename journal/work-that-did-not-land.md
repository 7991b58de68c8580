# The work that did not land

## Beside ledger 43
Commit `163b71f6` mends [bug 581](bugs/README.md), but breaks an election on slow disks. Commit `07dbc7e0` has the handover message that bug 885 needs. The rest of it, and all of `dd648e4d`, are in ledger 44.
Ledger 43's fixture was made once more after its release, by the released program, since the one that was committed came from an earlier build.

## After `a16cec8c`
The desk, campaigns, the worldwide Accord and much speed work failed CI. They are kept as commit `567762f6`, and `bee0aa48` went back to the tree of `a16cec8c`.
We took only fixes and tests from it: [bug 551](bugs/README.md) has the list. None of its field numbers or key prefixes (`4` and `%`) is used again.
It called itself ledger 43 and wire 13, but was never released. Those numbers now mean other formats, and it came back as ledger 45, with those field numbers and prefixes.

## After `43124bd`
Then came a large body of features and speed work, which did not pass CI. It is kept in the history as commit `ff3034a`, and none of
it is in the tree. We went back to `43124bd` and turned to its bugs. Each has a file here, `bug-NN-….md`, once it is fixed or tried, and those that are
open are under [Known issues](../docs/known-issues.md).

From `ff3034a` we took only ideas, fixes and tests for those bugs. Its journal also showed three that were on no list:
[102](bugs/bug-102-replicas-differ-over-the-queue.md), [103](bugs/bug-103-a-slow-mirror-calls-itself-filled.md) and [105](bugs/bug-105-a-gift-after-a-fallen-loan.md).
A lead from its page on the clocks became [108](bugs/bug-108-a-reply-that-fills-its-share.md). Two about void deeds and cuts lost their subject with [countersigning](countersigning.md).

## Its last leads
Its `docs/limits.md`, and its journal's pages on sweeps and attacks, report these. Each cost an order there.

| where there | what | here |
|---|---|---|
| `sweeping-seeds.md` | On a thin uplink, a satellite that lost its disk gets orders back out of turn, and refuses one as over budget. | Not reproduced: `TestOrdersOnLoansRunInWhateverTurnTheyGetBackOnBoard`. There it lacked a lender's mandate, and here the certificates come first. |
| the same | It gets them back with an old time. | It asks again, and the answer has no commands, so it goes first (`TestAnOrderRunsThoughItGetsBackOnBoardWithAnOldTime`). If the contact ends before that, the order is still `missed`, as the guarantees say. |
| the same | A proof grows after a deed has fallen. | Deeds no longer fall. |
| `attacking-the-carriage.md` | An order's only booking waits for a paced refresh, and a cut comes first. | [Bug 113](bugs/bug-113-a-booking-waits-for-its-refresh.md). |
