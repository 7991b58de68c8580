# Drilling change

Each kind of change had its own model, simulator seeds and trial. None of those had two changes meet each other, under load, on real
processes. So workloads got changes, and the drill makes them. [drills.md](../docs/drills.md#drills-that-change-the-accord) says how.

## Who makes a change

A change has a half in the API and a half on some machine, which must start a process or restore a disk.

| option | |
|---|---|
| the drill tells the machines what to do | rejected. `boreal host` takes no commands, so that it is no remote shell, and a cut can't keep a fault from being undone |
| **all work it out from the workload and the secret** | chosen. New keys and addresses follow from the secret. A machine reads the nations' charters as anyone may and starts what is new, and it restarts and restores by its own clock |

The price is that the two halves can drift apart. A nation is destroyed on time, though its vote may wait behind another that a cut holds up.
That is a fair test, so we kept it. The machines leave it dead for a second before they restore it. Otherwise an empty replica on one machine could meet a
sibling on another that has yet to be killed.

The launcher restarted any process whose command line differed from the edition's. A restored replica is given the newest charter file, so it would have been
restarted at once with the founding one. We saw that in the code, not in a run. The charter's file is now no reason to restart.

## What `chaos` leaves alone

Its changes have random numbers of their own, so a seed has the same orders and faults as in `chaos-fixed`. Changes come during cuts and other nations' faults, but they avoid three things.

- A restart avoids a fault of the same nation's replicas. The auditor would excuse it, so it would show nothing.
- A change of who votes is not due during a revocation. It would make those votes lapse, and so spare the Accord a fault.
- A recovery avoids a wipe or rollback of the same nation. At first the restored disk is the only one.

Its gift is of relays, from an hour that no order has reached yet, which is often after the drill's end. So it tries the vote more than the new deal.
`change` holds orders back for a few minutes instead, and gives hot hours that are then used.

## What the first runs found

We played 15 seeds of `chaos` and three of `change`, each on a machine of 8 cores and with two real builds. Three failed, and every `chaos` had panics in its logs.

- **A restarted replica's ledger differed from its siblings'** in 3 of the 15. It then halted by itself, and said "not found" for orders that had been granted,
  until the checksums condemned it, up to 12 s later. Two of the runs showed that as stale reads. The third passed its audit.
  - A nation distrusts the loans of a partner that it has voted to revoke. If a cut keeps that vote from carrying, it lapses at the next change of electorate. The ledger deleted it
    from the disk, but kept it in a list in memory. So a replica that restarted chose other quota for an order.
  - We first suspected the new pipeline of applying, since each of those replicas had a backlog, and then the caches of free seconds. Reading found nothing.
    What found it was a throwaway build that loaded a second ledger from the disk every few hundred batches, and compared the two field by field.
    The records then agreed: in the two that we kept, each nation that differed had such a vote.
  - The simulator has a twin that never restarts, but it compares only disks. A difference in memory shows only if it changes a decision, and none of its seeds did.
- **`GET /v1/status` panicked** at about half of the replicas when a nation was admitted, since it read the number of nations twice. A client's retry hid that.
- So a drill now fails if any replica has logged a panic or a differing ledger. A system that heals itself also hides its bugs from its clients.
- **The drill asked the lost nation to propose its own recovery,** in one run of `change`. Its backup lacked a motion, so the partners rightly refused the text. The drill now asks
  a partner. It also proposes again when the API says so, as it would have to if a revocation carried during a vote.

After these mends, `change` seed 1 held twice, and `chaos` in 13 of 14 runs: seed 1 twice, the three seeds that had differed, and eight of nine new ones.

**Seed 212 broke `partners_within_10s`.** A replica was started again, and 3.4 s later its leader was killed for a rollback. It had not yet heard from that one
in its roll call, so it waited, and the nation had no majority for 10 s. No answer was wrong. [A replica now calls the roll before it opens its disk.](an-early-roll-call.md)

## On separate machines

`change` ran on six virtual machines of 4 cores, with the drill on a seventh. The replicas of a nation never shared one. Links between nations had 80 ms, clocks were within 28 ms, and
the machines' speeds vary, so the waits are only a guide. Seed 7 was before the mends above, and seed 8 after them.

| | seed 7 | seed 8 |
|---|---|---|
| **violations** | **0** | **0** |
| orders, granted, unanswered | 187,757, 69,883, 0 | 189,273, 68,680, 0 |
| fill overall, and on the hot satellites | 97.3%, 96.3% | 97.4%, 97.8% |
| needless refusals | 0.02% | 0.01% |
| grants that ran | 96.8% | 97.1% |
| missed cutoffs | 0 of 9,526 | 1 of 9,506 |
| p99 of own and of borrowed grants | 315 ms, 1,308 ms | 261 ms, 391 ms |
| admitting a nation, until a replica of its was ready | 7.1 s | 4.3 s |
| adding a satellite, until the vote had carried | 2.9 s | 2.3 s |
| giving a share, during the cut | 4.1 s | 3.1 s |
| from a nation's loss until its new life began | 6.8 s | 8.0 s |
| upgrades of a process, and the longest restart | 327, 0.4 s | 327, 0.4 s |

The waits include the orders that were sent to the lost nation, and to the newcomer before it was up. About 2,100 grants ended `revoked`, and another 1,100 to 1,300 `missed` or `no_record`.

## What change costs in grants

We traced those in `change` seed 1, on one machine of 8 cores, by holding each order's window against its satellite's log. Then we played the same workload with one difference:
each satellite's upgrade was put off until its next contact began. Both runs kept every promise.

| grants that were lost | as it is | upgraded at contacts |
|---|---|---|
| `missed`, between a satellite's restart and the nations' answers | 1,160 | 0 |
| `no_record`, in the first 100 s or so after that restart | 218 | 206 |
| `missed`, granted within a quarter of a wall second of the cut, on the cut-off nation's station | 3 | 3 |
| `no_record`, of the lost nation's backup | 1 | 1 |
| `revoked`, of the nation whose charter key was replaced | 1,653 | 1,655 |
| `revoked`, of the lost nation's backup | 626 | 622 |
| `revoked`, granted by that nation after its backup | 665 | 678 |
| from a satellite's restart until it worked again: the median and the 99th percentile, in mission seconds | 612, 2,054 | 11, 32 |
| grants that ran | 96.7% | 99.5% |

No order was lost to a replica's or a station's upgrade. Three hot satellites had two fifths of the losses,
and the worst of them had no contact for an hour after its restart.

A new key or life ends the old mandate, as it must, since a thief may have signed under that. For satellites we weighed three cures.

| option | |
|---|---|
| save the waiting commands at a clean stop | rejected. A copy of that disk would run them again, and a satellite has no sibling to hold [a token](a-clean-stop.md) |
| hand them to the new program in memory | safe, but all that a satellite knows would become a format between versions, for the sake of half a minute |
| **restart as a contact begins** | chosen. It needs no code, and [upgrades.md](../docs/upgrades.md#what-an-upgrade-costs) now says so |

The built-in workload still restarts them at any time, which is the harder test.
