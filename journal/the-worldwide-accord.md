# The worldwide Accord

Nothing had been measured at scale since deeds got witnesses, and every figure had equal shares, equal links of 80 ms and an empty ledger.
[drills.md](../docs/drills.md#the-worldwide-accord) describes the two workloads that mend that.

## Choices in the workloads

- **Each crisis draws its own character,** as `random` does, so one seed tries four kinds of traffic. `random` paces its desks by what they ask of the fleet. The target counts orders, so these
  are paced by number, and a seed with long orders asks for several times what the fleet has.
- **`world-small` has 12 nations, and not 36.** An almost idle replica among eight nations took 0.15 cores, and that grows with its partners, so 108 would fill 32 cores before the first order.
  It first had 16, with five cut off at the peak. The launcher then ran out of its 20,000 open files, and could not restart a replica. With 12 we also cut off three and not five, which is kinder, and nearer to `world`'s 5 of 36.
- **Leaders are struck by the wall clock** once that is the slower. An election takes wall time, and one every mission minute at 15 times real speed would have been all that the p99 measured.
- **A returning nation is given exact orders.** Its own few would have made "the first loan" a measure of when its desk next spoke.

## Loading five million bookings

A history is events before time 0, so the format needed no new key, and the reference scheduler books the same orders.

| way | for | against |
|---|---|---|
| write ledgers and mirrors directly | no Raft or HTTP | It must copy what a node does for timetables, check-outs, the offsite copy and 105 mirrors of each log. Nobody was answered, so the auditor could not say that a booking was lost |
| batches through the API, while the clock stands | any release can play it, and each booking is judged like any order | slower; and the machines of a spread must be given a start that is late enough |

We built only the second. Applying an order took 21 µs of the ledger's one thread, which the first way would pay too: 50 s for the largest nation.

- **The record dates all of the history at time 0,** as the ledgers do. With true wall times, grants would have come before the deeds that they rest on.
- **A standing clock misleads the forecast.** With ranges of 1 to 4 hours, some bookings were short. The forecast takes a short order to come again, and all of them seem to have come within a minute.
  We think that this is why one lender ran out of room for deeds in a rehearsal. Ranges are now wide enough for each nation's share.
- **So the backlog is too kind.** A returning nation has missed five million open orders, two days of timetables and the deeds of the run. After a real 72 hours it would also lack
  the orders that have ended meanwhile, and three days of deeds.

## Rooms for deeds

That lender had met a real limit. Whatever its share, a nation could have 48 MiB of deeds for hours to come: some 44,000, and half as many to one partner. At a million orders an hour, the nation with half of
the fleet would reach that within minutes. A giver now has one room for each 128 satellites of its share.

- A room for each seventh of the brief's fleet would be in proportion, but would let that nation take 4.6 GiB of every partner's memory.
- Rooms by share alone would give the second nation, with 225 satellites' worth, no more than one with 34.
- The real cure is that only its parties keep a deed.

## Questions that one machine can't answer

1. **Does ledger 42 keep its promises through real power losses?** A process that is killed keeps its page cache, so no drill on one machine
   loses an unsynced write. The last such runs were before witnesses, earmarks and the offsite copy, each of which rests on a commit that must have reached the disk.
   Six small machines are the fewest on which some nations lose all their replicas while their borrowers and witnesses lose none.
2. **What breaks or binds first in `world`?** `world-small` has a fourteenth of its lanes and bookings, a tenth of its feeds, and 720 lines to stations for 18,000. Seven nations with 5,000 satellites and 100 stations
   filled ten cores merely by loading. So memory, a restart, a return and the cost of 35 partners can't be read from one machine.

## Power losses

`boreal host` now rejoins its drill, which replaces the scripts of [the earlier runs](separate-machines.md). At `a41808af`, seven nations, 240 satellites and 60 stations ran on six virtual machines of 4 cores.
The load was `leaders`, seed 37501, without its own faults, at 40 times real speed: 410 orders a second for 200 s. Each loss dropped every unsynced write of state and logs, and lasted 3 s.

| machines that lost power | nations ready again after the power was back, s |
|---|---|
| one, three times: a replica of three or four nations | they never stopped; the longest wait on quota already held was 268 ms |
| three, with all of four nations; later with the other three | 3.4 to 3.8; 2.7 to 3.4 |
| all six | 1.8 to 5.6 |
| the first three, and again 4 s after they came back | 3.6 to 4.4 |

Those times include starting 54 processes a machine, the replicas last.

- **No promise broke.** All 81,856 orders were answered, 30,001 granted, on 4,938 deeds. No cutoff of 3,404 was missed.
- Before it was told of the losses, the auditor found 5,495 violations in four checks, so the record does show them.
- **Only 66% of the grants that were due ran.** Each satellite restarted two to five times in 133 mission minutes, and then runs nothing until five nations have reached it. So `grants_run` could judge only 296.
- Up to 3,790 orders queued in the drill, whose machine had 2 cores. The waits are no measure of speed.

## `world-small`, the first time

At `b22a17d5`, with 16 nations on 32 cores, seeds 11 and 12. The launcher ran out of open files, so neither run shows anything about the promises. They still showed where to look.

- The worst p99 was 5.7 and 2.0 s. In the first, fill was 60%, and 10% of orders were refused needlessly.
- Checking other nations' deeds was 18% of the replicas' time. There were 157,782 deeds for 7,418 borrowed grants. In a replay with seven nations, 76% of deeds were made during the loading.
- That replay's needless `no_pass` were [the uplink's limit](../docs/limits.md): a plan of a nation with 1.75% rested on 77 deeds, which is about its share of the contact. We could not reproduce the 1,544 needless `no_time`.

## `world`, three times

The machines were virtual, with 8 cores and 32 GiB. Their network is a tunnel that takes about one of those cores, and their speeds can differ by a factor of two. The drill had one more.

| try | commit | machines | what happened |
|---|---|---|---|
| 1 | `afe6ed9c` | 20 | **Elections fed themselves,** up to some 35 a nation in 140 s. We gave up at 309,000 bookings |
| 2 | `e0a40ca8` | 34, with an election timeout of 1 s | No storm. But **loading made 200,000 deeds,** and fell from 39,000 orders a second to 4,500. We gave up at 2.9 million |
| 3 | `a2270d87` | likewise | All five million were booked in about 145 s, with some 6,000 deeds |

1. The start fills the machines: 180,000 check-outs, and 1.4 million contacts for each ledger. A starved leader then misses the 300 ms in which it must hear its quorum. Its successor dials 500 stations and sends every
   segment again, and is starved in turn. We changed two things at once, so we don't know which was needed. **The product still has this weakness:** the timeout doesn't back off, and a replica keeps no line to a station from one term to its next.
2. We had thought that wide ranges had cured the forecast. They had not, since it also expects any order for the next 12 hours to come again. A trial's nodes now forecast nothing from orders before their clock starts.
   Much else was merged between these tries. A real desk that loads a day's plans at once would probably still cause such a storm.

## The run

The third try was played once: `boreal workload world --seed 21 --ends 330`, at real speed. So the workload's half hour was squeezed into five and a half minutes, with a peak of 99 s at a million orders an hour, and two failed leaders.
The seed drew much planning: 62% of orders were for exact seconds, and 73% waited a round trip. The largest nation had 1.85 million of the bookings. Replicas were being profiled, and one machine lost 22% of its time to other tenants when we looked.

**The drill failed, with 392 violations of `partners_within_10s`.** No other check found any, in 5.06 million orders. But only 62 orders ran, and `grants_run` could judge none.

| | measured | target | |
|---|---|---|---|
| orders; granted; unanswered | 58,643; 47,295; 0 | none unanswered | met |
| missed cutoffs | 1 of 3,088, which was the auditor's mistake | none | see below |
| grants that waited for a loan, without the slow nation's: p50, p99 | 417 ms, 8.7 s | p99 of 450 ms | **missed** |
| their round trips: p50, p99; the part within 1.3 trips and 20 ms | 200 ms, 600 ms; 25% | 99% | **missed** |
| p99 on quota already held | 3.0 s | 25 ms | **missed** |
| longest such wait when a leader failed | 2.3 s, of 8 grants, with an election timeout of 1 s | 1.5 s | **missed** |
| fill: overall, hot, worst nation | 93.6, 93.5, 77.2% | 97% | **missed** |
| needless refusals | 1.8%, two thirds of them `witnesses_unreachable` | | |
| the smallest nation in its cut: fill; seconds served of all asked | 100%; 24% | grants 90% of its share | not shown |
| partners' orders after 6 hours away; the first loan | 7.4 s; 1.0 s | 3 s; 2 s | **missed**; met |
| after 72 hours; the first loan; others' p99 before and during | 39 s; 4.4 s; 485 and 980 ms | 10 s; 2 s; doubled at most | **missed** |
| peak memory of a replica: the largest nation's; others' | 3,213 MiB; up to 1,853 | 2 GiB but for its own orders | met, though it still grew |
| a killed replica was ready again after | 22.7 s, of which 11 went on opening its disk | 10 s | **missed** |
| cores, of all the Accord's processes; one nation's time for an order | 67; 9.0 ms | at most 1.5 times that of 7 nations | no run to compare |

- **The violations.** By their status, only the three replicas of the nation that was away for 72 hours were ever ready and over 10 s behind. They had the largest nation's orders after 27, 34 and 39 s. We read ten of the 392, which were all theirs.
- **The tail is made in 30 s.** At 185 s three nations and 100 stations came back together, and four nations changed leaders unbidden. The p99 of all orders was 0.6 to 1 s before the peak, 0.9 to 3.5 s in it,
  and 12 s in the next twenty. The worst nation was a hungry one with a share of 0.5%.
- **The smallest nation's figure is blurred.** It asked for its share with wide ranges, but the crises also gave it long and exact orders, which nobody could grant in a cut. The report doesn't tell the two apart.
- **The missed cutoff** was of a booking 16 hours ahead. A record lists only two hours of contacts, and the auditor took the last of those for its last chance.
- **Being there costs most.** With no orders at all, a machine's four replicas used 1.5 cores.
- **The drill** took 86 s to read everything back, and 80 s to judge it on 8 cores, within 32 GiB. Its record is 6 GB.

## What to do next

1. Spread out what follows a return of stations or a new term, and let the election timeout back off.
2. Take in a backlog faster. Five million orders took 27 to 39 s.
3. Find why the median loan takes two round trips.
4. Play a longer peak, in which orders run and the rooms for deeds fill.

Dropping an antenna's scraps of time while planning was meant to halve the 0.33 s that an hour's plan took at 5,000 satellites. We timed it only on a busy machine, at 0.24 to 0.43 s, so its gain is not shown.

## Dark stations, now that answers wait for them

`world` draws its dark fifth of the stations freely, and was written before a nation needed a majority of its stations to confirm anything.
With the desk back, `world-small --nations 8 --satellites 100 --stations 32 --per-hour 20000 --ends 1800 --seed 1` killed two of one nation's four for 18 s.
That nation answered nothing and told its partners nothing meanwhile. The auditor counted 11 violations, and the slowest 1% of all orders waited 18 s. By the binomial distribution, about half of all seeds would do so, at either size.

Commit e8fa6617 had the workload spare each nation's majority, and the drill then held. We took that back, since it mends the test and not the system: the target has a fifth of the stations dark, whichever they are.
So `world` failed on such seeds until nations [had keepers with no antenna](choosing-keepers.md#world).
