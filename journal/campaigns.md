# The leader orders a campaign's scenes, and the ledger refuses a second order

## The problem
A campaign is up to 100,000 orders over a year. Finding when an imager sees a scene takes floating point, so it can't be done inside the ledger.
Whoever does it outside may die, or be paused and propose an hour late. Commit ff3034a, which never landed, had campaigns. This is what we kept of it, and what we changed.

## Who decides
1. The replica that took the request sends all the orders. That dies with the replica, and can't reach beyond the horizon. Not built.
2. The leader sends them, and relies on ids being idempotent. That doesn't stop an order for a campaign that was cancelled meanwhile, and ids are forgotten sooner than a campaign ends. Not built.
3. **The ledger keeps each scene's status,** and takes an order only as the next try at a pending one. It checks again when an order that has waited is decided. The leader remembers nothing.

The simulator sends a third of the scenes' orders up to an hour late. In 60 seeds, 144 scenes were covered, 13 of them at a later try, and 54 late orders were turned away. None failed.
With the rule taken out that a scene which *may* have run is left alone, the 14th seed imaged one twice.

## What changed from ff3034a
- **No priorities, and no scenes in the queue.** A short scene is refused and ordered again after a pause. A queued order now gets freed quota before any campaign does.
- **One sender's name for all campaigns.** With one each, a token could have had a fresh room for refusals for every campaign.
- **A new life gets them back from the copy,** and cancels them. Going on would need to know all that the lost entries ordered or cancelled.
- **Edges are straight in longitude and latitude.** Its great circles missed 40% of a long box. On a flat map no spherical library is needed: a row of scenes needs the
  longitudes that the area reaches between two parallels, which are those of its edges there and of its inside at the middle. Each row is centred on what it covers, so there is no grid.
  The same slices give the surface, with overlaps counted once. An edge from 178 to -178 is refused: by the standard it goes the long way, which is seldom meant and costs 89 times as much.

## The pace
Two nations of three replicas and 240 satellites, on six shared cores, with no real fsync. One run each. The campaign has 99,020 scenes, over one region in ten rounds.
Another desk sent 400 orders one after another; its waits are p50 and p99, in ms.

| 16 scenes at a time, then as long a rest | ordered in 25 s | the other desk, alone | beside it |
|---|---|---|---|
| as one batch | 4,784 | 2.2, 4.5 | 2.3, 7.4 |
| **as 16 orders at once** | **12,192** | 3.0, 6.6 | 2.9, 7.7 |

We had guessed that a batch would be cheaper. But once a place's first sightings are full, each order waits for the leader's search, and in a batch each waits for the one before.
Neither rate fell after the first 12 s. That campaign was previewed in 0.2 s, and its 12,192 orders cancelled in 1.2 s. One of 100 scenes took 0.3 s to preview, 0.2 s to order and 0.05 s to cancel.
