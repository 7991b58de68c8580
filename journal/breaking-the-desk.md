# Breaking the desk, where it meets ledger 44's rules

A model that wrote none of the code listed what the brief and the manual promise of the desk's features, read where they meet the gate, write ids, halts and new lives, and tried them on real processes.
It had three cores of a busy machine, so it judged answers and not waits.

## What is promised

| promise | where |
|---|---|
| No saved order is lost or doubled, no answer is taken back, and no two windows overlap | the brief; guarantees 1 and 2 |
| Orders run once, by their lane numbers. An urgent one changes only those | the brief; guarantee 5 |
| An order cancels what it `replaces` if and only if it is granted. An all-or-nothing batch is whole | guarantee 10 |
| A dry run gives what a batch would get now, and changes nothing | the API |
| A resumed watch misses no change, or gets 410 | guarantee 6; the API |
| A write with an id takes effect once at most. Nothing is confirmed before most stations have it | guarantee 1 |
| A new `task` token cancels only what it sent, and an older one keeps its right | the changelog |
| No scene runs twice, no file orders twice, and an export is whole or fails | guarantee 10 |

## What broke

### A new life decided a waiting order again
[Bug 1200](bugs/bug-1200-a-new-life-decides-again.md), which is in ledger 44 too. No load found it, since it needs old disks, most stations down and `--accept-loss` together.

### A watch's id after a rollback
The lead was that old disks which don't halt give a revision to two batches. That takes more than we thought, since a revision has the mission time in it: disks that are put back and started go on at later revisions, and the id gets 410.
But a snapshot of running machines takes their clocks back too. The ledger then took a lost batch's position for its own, and replayed nothing.

An id now has its batch's nonce, which the ledger had already. That adds about 10 bytes to each batch that changes orders. `TestAPositionInLostEntriesIsNotTakenForOneInThoseThatFollow` fails without it.
This was shown on the ledger alone. In the one try on real processes the nation halted, and the watch got 410.

### The manual
It said that the start of a campaign ignores `Boreal-Write-Id`. It takes one.

## What held

`bench/bugs/lib/desk_faults.py` has two nations of three send routine and urgent orders, changes, batches, dry runs, campaigns and bulk cancellations at four satellites. Three writes in ten are late copies.
It judges every answer against the final lists, those against the satellites' logs, and a resumed watch against both. It doesn't judge whether a refusal was needed.

| fault | answers | orders passed | replaced | faults found |
|---|---|---|---|---|
| An upgrade from `39a8fefa` by killing the replicas, with orders open. Partners, stations and satellites stay on it | 2,299 | 597 | 207 | 0 |
| The same by `boreal upgrade apply` | 2,007 | 514 | 179 | 0 |
| Leaders and most stations killed or paused, lenders paused, followers wiped | 2,121 | 534 | 210 | 0 |
| The same with another seed, after both fixes and with streamed rounds | 2,971 | 701 | 274 | 0 |
| A restore from a backup, and a new life | 2,287 | 323 | 122 | 0 |
| All disks rolled back, and a new life | 2,296 | 422 | 136 | 0 |
| All disks lost, and a new life | 3,060 | 443 | 137 | 0 |

The outside check's `desk-chaos`, seed 1, held all 81 checks over 19,295 requests and 44 faults. It ran on three cores where it asks for six, and says that it stalled for 73% of the run. So it hardly judged expiries and delays.
`named-witnesses`, seed 1, held all 81 on eleven cores, over 11,839 requests and 400 deeds.

| aimed at | result |
|---|---|
| Write ids of ledger 44, repeated after the upgrade: cancellations, the policy, tokens, a motion and a closure | The same answers, or `already_done`. No digest has changed |
| Its orders, repeated after the default became `in_turn` | The same orders |
| Each release's commands against the other's replicas, and a backup of ledger 44 under `--check` | All work. `--priority` gets a clear error from an old replica |
| A batch that borrows from paused lenders, while its leader is killed | Its ids can't be cancelled or sent alone. All are refused as retryable, and attempt 1 grants all |
| A change and a bulk cancellation with most stations down | 503, and the repeats settle both |
| A token that cancels only its own, against another's order, campaign and scene, alone and in bulk, and by `replaces` | 403 |
| Dry runs at each replica during a cut | `partner_unreachable`, as the real order |

## Seen, and left
- A batch whose urgent order passes an earlier one of the same batch answers with that one's first lane number. A read gives the new one. The API says that each gets what it would have got alone.
- Just after a leader was killed and started again, a dry run forecast a loan from partners that were paused. The real batch had just been refused as retryable.
