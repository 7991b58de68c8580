# Light, angle and cost

**The problem.** Three quarters of January's images of northern Europe were granted in the dark, most near the edge of the cone, and an image could be declared free.
Commit ff3034a had a cure. This is how it was fitted to the controller. All times here are from a busy host, one run each, so trust only large differences.

## The ledger knows no angles
The proposer already works out sightings, since floating point may differ between replicas. Light and angle only cut those down (`imaging`), and any window in what is left will do.
In 200 random views from 2000 to 2040, the sun is within 0.012 degree of Skyfield's, and the angle within 0.020.

A true orbit departs from the published one mostly along its track, so the margin is mostly time: 2 s at each end of a pass, and 0.1 degree for a pass that grazes.

## The best angle
| way | why, or why not |
|---|---|
| a cost on each sighting, minimised by ledger and market | two more searches to keep complete. Not built |
| ff3034a's: bisect for the narrowest cone that has room | it reads sky and ledger in turn, which a pure controller can't |
| **rank nested parts of passes, and take the first that has room** | one look at the sky, and the planner sees an order with one sighting |

Parts widen by half a degree, and later by a quarter, so a pass has under 20 of them and not 90. An order that prefers the best angle always waits for the leader, which costs it one commit.

## A cost that is left out
ff3034a priced such an order on each satellite that it tried. Here the door already fills in 200 J and 100 MB a second, so it only raises that to the least of the hungriest satellite allowed.

## Speed
**The first `physical` drill had a p99 of 51 s.** We guessed at the sky, which was 22% of the lending bench's time. But the bench, where ticks are free, had a p99 of 203 ms.
The leader advanced one search in a tick, and four at a time, and every tick waits for the ledger. It now judges up to 512 sightings in a tick, of 32 searches.
An order that is admitted with all its sightings needs no second look at the sky, and one with none is refused in one commit.
On another seed the p99 was then 3.4 s, and `region`'s 4.2 s just after it. These changes, and one to lending, came together: we have no figure for each alone.
With its disks in memory `region` had 519 ms, and the hungry leader spent 8% of its time on the sky and 5% on judging sightings.

| change to the sky's search | result |
|---|---|
| skip to dawn if only optical imagers count; search within the order's cone; screen near misses | a polar night takes 20 µs, where ff3034a took 2 ms. Our own before and after is void: the benchmark's orders named no energy, so no imager suited them. The reference fleet showed no gain, 68 against 80 µs |
| read knots from the snapshots, in place of a ring | a tenth faster over days, but 55 to 74 µs and 105 to 153 µs for near searches. **Taken back**; the history has it |
| a page of opportunities searches only as far as it lists | 10 of 72 hours take 1.2 ms, and 1,000 take 27 |

| at the API, with one replica a nation | ms |
|---|---|
| an order for a satellite; a place; a place in the polar night | 2.2; 2.5; 1.8 |
| the best angle of 72 hours, with its loan | 150 |
| a STAPI search for 10; for 1,000 | 5; 57 |
| a batch of 1,000 for satellites; for places | 31; 203 to 367 |
| a batch of 1,000 for one place, or of 1,000 best angles | **over 5,000, so 503** |

The last row was [taken up later](searching-in-a-crisis.md). Each order for one place passes all the sightings that the earlier ones filled, so the work is quadratic. The best angles use little processor time, and probably wait for loans, one part of the batch after another.
