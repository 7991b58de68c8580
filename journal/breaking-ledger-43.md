# Trying to break ledger 43

A model that wrote none of it read the changes since `a16cec8c`, and then used real processes as desks and an operator would.
It found one bug, [410](bugs/bug-410-lane-numbers-that-the-copy-lacked.md), which is fixed.

## Does a store of ledger 42 need a migration?
No. These changes were written under the number 42, so nobody had asked.

| change | why old data is right as it is |
|---|---|
| New fields of orders, policies and tokens | Each zero means what 42 did. The token's field is `cancels_only_own`, so an old one keeps its right. |
| Campaigns, and the lists for resumed watches | Their prefixes were unused, and empty is right. |
| Filters by label, note, box and desk | They have no index. The desk is the first step of an order's history. |
| A retry that leaves `acknowledge` out | It matches an order that was saved as `now`, as STAPI's were. |
| Small shares and named witnesses | They enter the fingerprint and the deal only if the charter has them. |
| Urgent orders, on an old satellite | A passed order's command keeps its first number, and the urgent one has none. |
| Larger rooms for deeds | A giver uses them only once all nations read wire 13. |
| The lab folder's `start` | Only an Accord that is spread over machines reads it, and those could not be resumed. |

## The runs
Each Accord was started by `boreal up`, with its disks in memory, so none shows a loss of power. Most had 4 nations and 10 satellites, at 200 to 300 times real speed.
Desks sent routine, urgent, held, queued and long orders, replacements, all-or-nothing batches, dry runs, cancellations and campaigns, and repeated each call until it was answered.
A nation of an older release got only what it knew. The scripts were for this use only; [the check of promises](../bench/promises/README.md) has scenarios that are kept.

At the end, the answers, the final lists and the satellites' logs had to agree:
- No answer was lost or changed, and no windows overlapped. Lane numbers rose with windows, and none had fallen.
- No batch or replacement was torn, and no scene had two orders that could run.
- An order had run once if it said so, and never if it said not.
- Nations agreed on who holds the next hours. There was no crash, incident or difference between replicas.

Expiries were counted, and not judged. Nor were waits or needless refusals.

| run | result |
|---|---|
| A folder of `164d889`, and one of `a16cec8c`, each with some 480 orders, 300 deeds, a queued order, tokens and a share of 0.8% | Both opened whole, with the same fingerprint and deal. Old orders were found, exported, retried and replaced. 139 and 155 were passed, of which 44 and 40 then ran. |
| Then a backup that the old release had taken was restored, and began a new life | **Bug 410,** in both. With its fix, both held. |
| From `a16cec8c` nation by nation under load, then stations, then satellites | Held. The old satellites ran 90 orders that had been passed, and nothing expired until they were restarted. That cost 8 of 1,339 grants, since we did not wait for a contact. |
| Kills, freezes and cuts at random, then a rollback of all a nation's disks and a new life. Once each with equal shares, with shares of 1.6% and 0.5%, and with nine nations that named their witnesses | Held, over 12,630 orders. The first also gave three replicas old disks. |
| A share of 0.3% cut off for nearly two hours, then a new key, a blackout, an outage, a retirement and a revocation. Watches ran throughout | Held. Alone, that nation was granted an order on each of 12 satellites. No watch missed an order's final state. |
| [Bug 303](bugs/bug-303-a-rollback-past-a-delivered-loan.md): a lender is killed within about 0.1 s of a loan, and comes back with its disk of before. Its desk orders the same seconds | It halted first in 12 tries of 13. See below. |
| [Bug 302](bugs/bug-302-a-deed-that-only-its-receiver-has.md): it loses its disk instead, while a third nation is cut off | All six partners listed the same deeds. One try, which may have missed the moment. |
| [Bug 380](bugs/bug-380-a-deed-that-only-a-third-nation-has.md): at 600 ms, a giver is killed while its countersignatures are on their way. The receiver then goes for good | `a16cec8c` still had the deed pending 14 s after its restart. The fix had not, even when the giver came back four hours after the deed's hour. |

On the final program, `7337a725`, we repeated the first two rows from both releases. They held, and all four nations showed the same balance of their old orders and deeds.
Apart from what the new life superseded, 12 of 566 grants and 6 of 678 expired, as `no_record`, `missed` or `cut_short`. A restart of every satellite can cost that, but we did not trace them.

Bug 381 was the simulator's own, so there was nothing to try.

## What we saw, and left
- **One rolled-back lender granted the lent seconds again.** Only its link to the borrower was cut as it started. That is [a stated limit](../docs/limits.md#replicas-and-disks), but it takes less than a cut-off nation.
  Its witnesses were in reach, and had countersigned the deed. They keep only its digest, which proves nothing to its giver.
- A list of deeds drops `pending` once the receiver's word has come, though the giver has yet to publish the deed. Only `pending_deeds` in the status still counts it.
  So our first tries at bug 380 passed on the old release too, and a drill's auditor can't see that state either.
- A backup of ledger 40 was taken some time before the upgrade. Its restore lacked 11 orders; those that we looked at were refusals from between the two. [The copy](../docs/recovery.md#the-copy) has no order that ended under ledger 40.
