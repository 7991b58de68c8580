# The check of promises, after the controller, recovery and rosters

[The outside check](../bench/promises/README.md) had not run since orders began to wait in the ledger, replicas paired up, nations got a copy and a new life, and rosters came.
It got seven new scenarios and five new checks, and [four of its checks were wrong](replaced-tests-promises.md). Every violation below was traced in its record.

## The runs

| commit | seed | scenarios | requests | saved orders | faults | broke |
|---|---|---|---|---|---|---|
| d1352d74 | 6101 | 20, of the new protocols | 229,473 | 64,824 | 338 | `stale-epoch`, `early-restart` and `old-backup` by 1. `crisis`, `new-life` and `stale-epoch` by wrong checks |
| d804b195 | 6102 | 8, before we stopped it for the mend of 1 | 121,147 | 43,117 | 92 | `stale-epoch`, `rosters` and `new-station` by 1. `restored-life` by 5 |
| c599c705 | 6103 | all 46 | 799,378 | 718,774 | 608 | `disaster` by 2 and a wrong check, `chaos-of-three` by 3, `splits` by 4 |
| 4d35f13b | 6103, 6104 | `disaster` | 33,247 | 10,404 | 26 | none |
| 8cad6d0f | 6105 | all 46, but `strangers`, `flood` and `overload` at 48399881 | 789,938 | 772,958 | 607 | `lone-vote` by 6 |
| 4a1c8f3e | 6103 | `chaos-of-three`, with the mend of 3 | 14,840 | 5,669 | 35 | none |

A seed fixes the faults but not the timing, so a scenario that holds again says little about a race. The mends have tests of their own.

## What broke

| | promise | what the record shows | cause |
|---|---|---|---|
| 1 | P183, P180, P17 | An order that was sent in the first 0.3 s of a cut among three nations waited 10.5 s, where 2 are promised. It was then refused `partner_unreachable`, naming a lender that was answering. Beside a halted nation, orders waited up to 10.4 s likewise | The lender debited before it knew of the cut, and the borrower never asked again about the pending deed. A halted nation answered heartbeats, and so counted as a witness. Mended in f14915c2. No order waited over 1.65 s at c599c705 |
| 2 | P28, P380 | Nine orders of a former life ended `no_record`, though their satellite had never restarted, and had logged each as superseded | The satellite heard of the new life a moment before its nation did, and the halted ledger distrusted the receipts. Mended as [bug 281](bugs/bug-281-superseded-during-a-halt.md) |
| 3 | P106, P28 | 43 orders ended `no_record`, and not `missed`, though their windows opened up to 1,100 s after their satellite's restart, where 325 are allowed | A cut held the first report of the new boot at a partner's station for 3.5 wall seconds, so the ledger dated the boot that much too late. Mended as [bug 292](bugs/bug-292-a-boot-that-was-dated-late.md), which 8cad6d0f lacks |
| 4 | P180 | One order of 2,061 was queued for a lender's silence, 0.7 s after a cut among seven had ended. That lender had no fault. The order was granted later | Starved processors. In that second the lender's own `/v1/status` took 0.3 to 0.4 s, where it takes 1 ms. That is too short for the check to note a stall |
| 5 | P180 | One order was refused `cutoff_too_close` with no fault | Starved processors, so the answer was true: that nation's commits had taken 130 ms just before. We were running the selftest and a further scenario on the same cores |
| 6 | P180 | The same, for one order of 305 | Commits were slow, so the answer was true: that nation's orders took up to 0.3 s with no loan, where they take some milliseconds. We were building a program on the same cores at about that time |

None lost an order or ran one wrongly. The check that 4, 5 and 6 broke was left as it is.

## What held

- **A stale epoch.** A satellite refused all 10 commands on seconds that had changed hands, in each run, and their orders said so. Those between them ran.
- **Two survivors, a cold start and the copy.** `second-restart` and `old-backup` broke in every earlier run, by bugs 32 and 71. Now no grants overlap, and the pair needs no operator.
- **A replaced key.** A replica that ran on with one served no request from a second after the change.
- Under overload a partner's order was seen missing for at most 5.2 s, and a lender heard at most 40 asks a second.

## A disaster

In `disaster`, seven nations are in a crisis. The hungry one loses every replica's disk and comes back from its copy. Two replicas' keys and a charter key are replaced,
and a second replica crashes beside a dead one. The script gives each command and vote at once, so the time out has none of an operator's in it.

| commit | seed | orders that came back | lost | the oldest lost was answered, before the first kill | until a grant that later ran | violations |
|---|---|---|---|---|---|---|
| c599c705 | 6103 | 564 | 4 | 0.05 s | 3.8 s | 2 above |
| 4d35f13b | 6103 | 562 | 6 | 0.29 s | 2.2 s | none |
| 4d35f13b | 6104 | 639 | 18 | 0.00 s | 2.1 s | none |
| 8cad6d0f | 6105 | 445 | 1 | 0.12 s | 3.2 s | none |

The three replicas are killed one after another, in about 0.3 s, and orders are answered meanwhile. Refusals count as orders here.
In `new-life` and `restored-life`, at most 28 orders were lost, and none from more than 0.35 s before.

## What this doesn't show

- A stall excuses a delay or an expiry. `overload` stalled 87 times on 8 cores, and three times on 13. At seed 6103, 27% of `crisis` was excused, when a sweep of the simulator shared its cores.
- `stale-epoch` needs a fault beyond those that are survived, in which a nation believes in quota that it has given away. No sound nation sends a stale command.
- No old site runs on beside a new life, and no thief is played. A nation that has lost its ledger is judged on fewer promises than the rest, in its new life too.
- The selftest caught all 111 plants in each of two records. In a third (083d937a, seed 6106) it missed one, by the plant's fault: that could pick a queued order that had expired,
  and so leave untouched the first answer, which the check judges. It now picks a refusal. An earlier try had missed two, and `all_or_nothing` had broken in one run. Those records were not kept.
  `all_or_nothing` broke in `crisis` and `lone-vote` before, by bug 129: a deed that is debited just as the votes against its giver come in. That bug is open, so it can break again.

## After the last change
At `afc82f51`, seed 7201, the ten scenarios nearest to the last mends all held: `disaster`, `new-life`, `restored-life`, `old-backup`, `kill-all`, `stale-epoch`, `rosters`, `new-station`, `mixed-disks` and `chaos-of-three`.
That was 133,235 requests and 218 faults. The other 36 were not run again.
