# Bug 1200: a new life decides a second time an order that was waiting on its old disks

**Found by** a model that was reading how all-or-nothing batches wait, beside the rules of a new life. It is in ledger 44 too, for single orders.

**How it shows.** All of a nation's disks are copied while an order borrows. The order is granted. The disks are put back while most stations are down, and a new life begins with `--accept-loss`.
When the stations return, the id has two orders, and shows the later: `refused`, as `uncleared`, beside the sealed grant. Had its hour been cleared by then, it could have been granted twice.

**Cause.** `decide` takes it that an order which waits has no answer. A halted leader turns away all that wait, which hid this. But it proposes no decision until it has heard most stations, and with `--accept-loss` the life begins before that.
A restore is safe, since it revokes the token that sent the order.

| fix | verdict |
|---|---|
| `decide` looks for a saved answer | Not built. The answer may be at a keeper that is read later, and the order would be granted again though no desk had asked for that |
| **A life begins by releasing all that wait, with no answer** | Built. A desk that still waits gets 503, and sends its order again |

**Test.** `TestANewLifeDecidesNothingThatWaitedInAFormerOne` fails without it, for an order and for a batch.

**Script.** `bench/bugs/1200-new-life-decides-a-waiting-order-again/run`.
It showed the bug with ledger 44's program and with this one, and passed 20 runs of 20 with the fix.
