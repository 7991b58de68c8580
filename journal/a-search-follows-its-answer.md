# A search follows its answer

**The problem.** `place-bursts` 9604 had a worst p99 of 930 ms on a quiet machine of 32 cores. In a drill on 11 cores, 283 of the slowest 301 orders had waited longest for the leader's search.
With computing free, `bench/lending` gave 150. So the time was the processor's, under the ledger's lock.

## How it was measured
The host was busy throughout, and a drill's waits mostly showed that. So `bench/lending -computing` now has each leader's commits and ticks take, in turn, the processor time that they really take.
On the old code that gave 831 and 869 ms, near the quiet machine's. It has no Raft, disks, signatures or HTTP, and its runs differ by a fifth. **Figures are this model's, and single runs, unless they say otherwise.**

## Where the time went, and the limit
In the first 4,200 s, 17,773 orders for places waited for the leader, in bursts of up to 4,500 a second. To keep up with that, an order may have 220 µs of the lock.

| for each of those orders | before | after | the least |
|---|---|---|---|
| sightings placed by the ledger, in the search | 76 | under 10 | 1 |
| judging sightings, µs | 550 | 150 | 5: 70 looks in an index, and one placing |
| planning | 280 | 110 | 10: one booking |
| the sky, on other threads | 400 | 330 | 150: only as far as the answer |
| forecasts, for all orders | 360 | 360 | none, under the lock |

The least is an estimate. We are far from it: reading a sighting's vacancy and reviewing a satellite's bookings both miss the cache, and each tick reads its market afresh.

## The design
- **The index** (`placement.Index`) has the seconds that searches found taken. It is no snapshot, and nothing keeps it up to date: a search that could end in a refusal believes only what was read since it began.
- **An eager search** picks one sighting, beside what is booked already, and its order is booked before the next search picks. So a burst never competes with itself. If it finds nothing, the old thorough search follows.
- **The workers** still find the sightings. Once an order has a loan to fall back on, a `placement.Sieve` has them pass over imagers of which the nation holds nothing.

**We did not move the judging to the workers,** as was first planned. Placing reads contacts, mandates, blackouts and proofs, so its snapshot would be most of the ledger.
And searches that run side by side pick the same window. This design was not built, so the comparison is by argument.

## What each change gains
`fast` is 9604 to 3,000 s with no cut, and with each wall second's places sent within 120 ms. Each row adds to the one above. With computing free it gives 162 and 230.

| change | `fast`: p99 of loans, of refusals | by itself, elsewhere |
|---|---|---|
| none | 1,163, 1,215 | |
| placing reads a sighting's seconds, and not its hour's | not run | `Place` in the controller: 8.4 s to 7.0 |
| screens, eager searches and the sieve | not run | 9604: 869 ms to 230, with the next row |
| the index lasts 200 ms for eager searches, and not one search | not run | screening: 3.7 s to about 2 |
| an order searches past others' bookings, and doesn't wait for them | 372, 376 | seed 11, computing free: 158 ms to 146 |
| a tick grows with its queue, up to eight times | 268, 333 | a drill of one replica a nation on 11 busy cores: 1,846 ms to 794, but the host was also less busy |
| the sky is searched at once; one pick on quota that is held | 235, 285 | with the home half, which landed between |
| a surge borrows margins at once | within the noise | seeds 21 to 24, computing free: loans' p99 152, 150, 149, 161 to 149, 133, 146, 149; 9% fewer asks |

All together, against the same tree without them:

| workload, `-ends` | worst p99, before | after | p99 on quota held, before | after |
|---|---|---|---|---|
| `place-bursts` 9604, 4200, which this was tuned on | 831 | 153 | 777 | 126 |
| `place-bursts` 9614, 4200 | 1,067 | **366** | 455 | 130 |
| `place-bursts` 9615, 4200 | not run | **396** | not run | 167 |
| `tiny-shares` 9607, 45 | 1,050 | 203, of 40 refusals; loans 134 | 335 | 13 |

In `tiny-shares` the sky went from 47 s to 18, and judging from 29 s to 5. [Bug 1030](bugs/bug-1030-a-burst-for-the-best-angle-waits.md) has the best angle.

**No quiet machine has played this yet.** On 11 cores of the busy host, `tiny-shares` 1 was played twice on real processes. While the host was at its busiest it **collapsed**: 3,111 of its orders were waiting at 45 s, and the drill was cut off before its audit.
We have no profile of that run. Later, to 32 s, at most 10 orders were seen waiting, and the worst p99 was 454 ms. So the cliff on scarce cores is still there.
We did not measure the most places a second on ten cores.

## What lost
| try | result |
|---|---|
| 4b53b0b1, "Try leaving orders for places out of the forecast" | It would save the controller a third of its time. But `region` went from 127 ms to 160 with twice the deeds, and `physical` from 129 to 177. We had guessed that those forecasts were useless |
| 95ed1c1b, "Let forecasts yield to orders that wait for the controller" | `fast`'s loans: 238, 350 and 263 ms with it; 290, 253 and 299 without |
| 1428dc7c, "Try refunding seven eighths of an ask that has brought a loan" | 2 to 13 ms less, for 8% more asks. The margin gains as much with fewer |

## What stands in the way
- **Refusals in a full area.** An order whose only windows are booked waits for those loans, and sometimes for a survey after that. It also needs the thorough search.
- **A burst that meets a cut** waits about 600 ms, until the silent lender is down. That set the p99 of seeds 2 and 24.
- **20 ms on quota held is out of reach** while a `now` order waits behind an earlier window's loan in its lane. In these bursts 2 to 6% do, even with computing free.
- A grant that needs no leader can close the lane on a place's booking, which then borrows again. That was about 4% of the waits over 150 ms.
- **Not traced:** one order of seed 9614 surveyed two lenders every 280 ms for 10 s, and was then refused. Their quotes seem to have stayed provisional. It came in the last second of the orders.
- With the home half, seed 11 fills 96% overall and 88% hot, and seed 9615 fills 95.5%. Seed 11 filled 101 and 98 before it. The changes here that came after it raised those to 97 and 92.
- Forecasts are now the controller's largest cost.
