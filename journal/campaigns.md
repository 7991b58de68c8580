# The leader orders a campaign's scenes one at a time, and the ledger refuses a second order

## The problem
A campaign is up to 100,000 orders over a year. Finding when an imager sees a scene takes floating point, so it can't be done inside the ledger.
Whoever does it outside may die, or be paused and propose an hour late. And desks' own orders share the one thread that applies everything.

## Who decides
1. **The replica that took the request sends all the orders.** That dies with the replica, and can't reach beyond the horizon. Not built.
2. **The leader sends them, under ids made from scene and try,** and relies on ids being idempotent. That stops a repeated try, but not an order for a campaign
   that was cancelled meanwhile, or for a scene that was given up. Ids are also forgotten after the retention, which a campaign can outlast.
3. **The ledger keeps each scene's status,** and takes an order only as the next try at a pending one. The leader remembers nothing. We chose this.

The order is a plain `Submit` with a field that names its scene, so borrowing, the queue, sealing and blackouts needed no change. Two exceptions: a desk's order
never waits behind a scene that is borrowing, and scenes are left out of the forecast, which would take a burst for a trend.

In the simulator a fifth of the scenes' orders are proposed again up to an hour late. In 300 seeds, 5,797 scenes were covered, 615 of them at a later try,
and 90 late orders were turned away. Another 1,121 expired as `no_record` and were left alone, since they may have run.
It found two mistakes of ours, both in the leader: it rested a second and logged an error when a round ended while its order was on the way, or the nation halted.

One of another 300 seeds broke `grants_run` ([since mended](attacking-the-carriage.md#an-order-that-no-station-had)). With 600 bit/s up, a desk's order was granted on the room of its last contact, at a partner's station.
That station's booking was not refreshed before a cut, and the nation's own earlier contact was full. No scene's order was in those segments.

## The pace
Two nations of three replicas and 240 satellites ran on three cores. One desk sent 100 orders a second, while its nation ordered 2,212 scenes.
Each row is one run. Waits are in ms; alone they were 2.4 to 3.0 (p50), 3.2 to 4.2 (p90) and 4 to 21 (p99).

| after each order the leader rests | sightings | all ordered in | p50 | p90 | p99 |
|---|---|---|---|---|---|
| not at all | 1,024 at once | 15 s | 3.8 | 7.2 | 13.3 |
| as long as it took | 1,024 at once | 29 s | 3.1 | 5.3 | 9.7 |
| three times as long | 1,024 at once | 54 s | 2.8 | 4.5 | 9.1 |
| as long as it took | as wanted | 13 s | 3.1 | 4.8 | 9.1 |
| **three times as long** | **as wanted** | **21 s** | **3.0** | **4.6** | **8.6** |

We had guessed that a commit for each scene would be the cost, and planned batches. It was the search: once a place's first 16 sightings were full, any order worked out
1,024 more. Finding them as they are wanted more than halved the time, and serves desks' orders too. So there are no batches. A rest that is a multiple of the work
needs no rate to be tuned, and lengthens by itself when commits are slow. The cost to others is about a millisecond, and not nothing.

The slowest of 15 previews of that area took 180 ms, at the client.

## Priority, and scenes that are short
Refusing a short scene and trying later costs nothing in between, but then any queued order gets freed quota before any campaign, whatever their priorities.
Queuing every scene ranks them rightly, but each tick would then try hundreds of them. So a campaign keeps 32 in the queue, and the rest back off:
a scene that can never be had makes 13 orders in a day.

Sorting the queue was not enough. Ticks go round it 256 at a time, so when the horizon takes in a new hour, whoever is next gets it. An order that
is about to be granted now first lets those of a higher priority try that satellite.

## Cutting an area
S2's own cells come in sizes a factor of two apart, and are skewed, so they would waste much of each scene. We use S2 for edges and containment, and lay rows along parallels,
centred on the area. On paper, squares that just touch leave gaps, of 3% of a side next to a pole, so they overlap by 5%. A property test finds no point uncovered.
The search spreads from the corners, so two islands on opposite sides of the Earth cost two scenes' work. 2,045 scenes take 5 ms. The worst that we could draw,
2,000 edges of 1,900 km, takes 0.7 s, which is why positions are limited and only four areas are cut at once.

GeoJSON says that edges are straight on a flat map. That has no meaning for a ring round a pole, so we take great circles, as spherical databases do.
