# Searching in a crisis

**The problem.** `region` had a p99 of 151 ms, and 30 ms on quota already held. `physical` had 194, and `random` 9405 had 335. A batch of 1,000 orders for one place got 503.
In the lending model, where computing is free, the three had 90, 113 and 269. So `region` lost its time in the processor, and the others partly in the policy.
All figures here are single runs on a busy host. Those of the model don't depend on that, but its processor times do.

## What a search cost
In the model of `physical`, judging sightings took 15 s of the controller's 38, and the sky 18 s more. Commits wait while the controller runs.

| change | why |
|---|---|
| A sighting is screened by the few blocks that lie in it (`lending/screen.go`). Only the first lendable one gets a whole search. | To find a sighting full took every nation's seconds of its hour. The screen's cost doesn't grow with the nations. |
| All partners' seconds of a slot come from one walk. | It was a walk for each. |
| No hope is tried on a sighting that is behind its lane. If all are, the order is refused in its first commit. | Two thirds of `region`'s refusals are `behind_lane`. |
| A tick is bounded by what it reads. | A count of sightings allowed some tens of milliseconds. |
| A leader takes all its threads while eight orders wait. | The hungry leader uses under 1.2 cores, so it may be left with two. In one drill its steps took 4.3 s of processor time, and held the ledger for over 15 s. The host was overloaded, so that proves little. |
| The best angle is sought in cones of 2 and 10 degrees first, and passes are screened by their distance from the track. | Every pass of three days was ranked, for each order. |
| A repeat in a batch goes on with the sightings of the order before it. | The work was quadratic. |

We have no time for each of these alone.

## Batches of 1,000
`BenchmarkABatchForPlaces` gave these, with all seven nations on two cores of a busy host. The client sends a batch again after a 503, which comes at 5 s.

| | one place | many places |
|---|---|---|
| earliest | 1.6 s | 6.6 s |
| best angle of three days | 23 s | 31 s |

So only the first is mended. A best angle still took 4 ms of the door's time, nearly half of it in scanning every imager's direction at every step, and a batch searches for one order at a time.
The next steps are to search for several at once, and only once for repeats.

## Guessing at the next passes
Most slow grants of `physical` waited for the pace of asks. The forecast goes by satellite, but orders for a region move on from one satellite's pass to the next.
So in a surge an order's ask also guesses at its next two sightings (`control/surge.go`). These are the first 3,000 s of seed 9406, in the model:

| | borrowed grants that waited; were slow | their p99, ms | asks | fill: overall, worst nation |
|---|---|---|---|---|
| before | 44%; 1.04% | 102 | 2,570 | 95.9, 92.3 |
| a surge is three orders on one satellite | 41%; 0.78% | 97 | 2,438 | 95.9, 92.2 |
| **it is eight on any** | 33%; 0.10% | 86 | 2,099 | 96.1, 92.7 |

A guess takes 200 s after the sighting too. In a try with the short forecast below, that alone took the p99 from 118 ms to 86.

## A shorter forecast: not kept
In `random` 9405 the hunger moves every five minutes, and the forecast borrows for fifteen. With no guesses at all, the whole run made 21,658 deeds and not 37,546.
Its worst nation filled 98.7% and not 92.2%, and its p99 was 217 ms and not 269. But `physical`'s went from 113 to 126.

So we tried expecting no more orders than some multiple of those in the last quarter of an hour. The history has the code.

| multiple | `random` 9405 to 1,500 s: deeds, worst p99 | `physical`: p99, with no guesses at passes |
|---|---|---|
| none | 5,274, 255 | 102 |
| 4 | 5,043, 264 | not run so |
| 1 | 4,308, 208 | 126 |

Both failed `TestALoneDeskCanHaveNearlyAllOfAnHour`, and gained too little.

## Still open
- **`random` 9405.** Its small nations are refused `no_pass` after a loan, we think because an hour's many deeds no longer fit their share of a contact. A forecast should learn from the guesses that go unused.
- **The worst nation's fill in `physical`** has hardly moved, and we have not found the cause.
- A search that ends in a refusal still judges every sighting, so it grows with the number of satellites that see the place.
