# Where a loan's time goes

After [direct delivery](direct-delivery.md), every stage of a loan was timed in drills of real processes, on ten cores of a crowded host.
A commit took 10 ms there at the median, against 2 on a quiet one, and 3.5 with its disks in memory. So the waits said little, and we went by counts and by each thread's processor time.

## The rules cost little
`crisis-many --seed 21 --ends 2400`, processor time in ms:

| | how often, at all replicas | p50 | p99 |
|---|---|---|---|
| a tick of the controller | 75,689 | under 0.1 | 0.7 |
| applying orders | 47,475 | 0.1 | 0.8 |
| a debit, which may count the floor afresh | 5,400 | 0.2 | 1.9 |
| a witness's record | 24,861 | 0.1 | 0.6 |
| deeds with their grants | 5,832 | 0.2 | 1.1 |
| a partner's log | 34,800 | 0.2 | 1.4 |

We had expected signing on the controller's thread, or long ticks. There is neither. What a single loan adds to its crossings is its commits in a row.

## What was changed
| change | gains, by itself |
|---|---|
| A leader lends without first asking its siblings whether it is current. The debit's commit shows that. An answer that needs no commit still asks. | One round trip between replicas in each loan. Not timed. |
| The ask leaves while its order is still being committed (`control/foresee.go`). That is only for a lone order that names a satellite and is sent to the leader, within 10 s of another that borrowed. | One of three commits in a row, in virtual time. It costs the leader one more placing of each such order. |
| The ledger's note of an ask shares the commit of its grant. | 692 commits for 838 asks on `exact`. |
| One plea is signed once for all six witnesses. | Five signatures in a row, or about 0.1 ms. Not timed. |
| Booking an order no longer copies its lenders' seconds, or works out a margin that it doesn't ask for. | In `bench/lending plans:11`, from 8.3 to 3.2 ms of processor time for each plan. |
| The grants of one commit share their promised deeds, which each used to carry, parse and try by itself (`ledger/offer.go`). | In the same run, from 38 to 7.5 ms of applying for each plan. Most of the rest works out the free seconds again for each order. |
| Asks wait while a desk's plan is still coming in (`control/rush.go`). | See below. |

## A plan made 57 asks
`bench/lending` admits a plan's 250 orders at one instant, and so showed six asks for each. On real processes they come in some twenty commits, over 10 to 40 ms, and each commit made an ask of every lender.
That used up the burst, so the last orders waited 150 ms for the pace. Now, once six orders in a row have needed loans within 3 ms of each other, asks wait for a lull, or for 20 ms.

| 22 plans among 24 satellites, disks in memory, one run each | asks | deeds | borrowed p50 / p99, ms |
|---|---|---|---|
| before | 700 | 694 | 201 / 480 |
| after | 286 | 286 | 187 / 306 |

A plan's last order still waits for the 249 requests before it to be read, and for their answers to be written. The controller also books all of them again whenever one of their loans comes, which is 7 to 30 ms for a plan.

## Why a grant takes more than one round trip
With earmarks, each waiting order's state was logged at every tick of `bench/lending`, seed 12.

| | borrowed grants over 100 ms | the main causes |
|---|---|---|
| `exact` | 0.16% | |
| `crisis-many` | 0.9 to 1.0% | Nearly half lost the earmark to another borrower. A quarter asked twice, mostly since the lender no longer had what the mirror showed. |
| `region` | 0.87% | Most found their lender's 8 earmarks taken. With 24, 0.21% were slow. |
| `random` | 15% | Likewise: with 24, 6.5%. |

## Not explained
One drill of `region`, seed 31, on twelve crowded cores, had a p99 of 3.2 s at its two hungry nations. In `bench/lending` that seed's controllers take 25 processor seconds in 150 s,
of which searches take 10 and the forecast 4. That would not fill a quiet core, so the host is the likely cause. It was not run again.
