# True orbits, and judging by them

## The problem
Ground, satellite and auditor all flew the charter's elements. So a stale orbit cost nothing in the lab, and no drill could show
whether an image was of use. The lab needed a truth that the system doesn't know.

## What is true
- **Drift** is an error in the mean motion, of 1 to 3 km a day along the track. A fit has the same error again, so a fresh orbit starts to age at once.
  Real errors grow faster than linearly, through drag. Over the three days that an order can reach, we let that go.
- **A burn** starts a new set of SGP4 elements, from the same place. We thought of integrating true orbits numerically, but a pilot would then need
  orbit determination to publish anything. The test integrates instead: after four hours the two agree to 2%, for burns of -5 to 20 m/s.
- **The truth is a file** outside the satellite's disk, so that a wipe doesn't undo a burn. A satellite looks at its size when a link or a window opens,
  and nothing wakes in between. A drill writes its burns in advance, which also serves an Accord on several machines.
- **A link is cut to the true pass.** Before, a contact that reached beyond its pass was refused whole, so a satellite that was six seconds late would have lost all
  ten minutes. Our first version slept until the satellite rose, and hung the test of a station that calls too soon. Now that call is refused, and the station calls again.

Stations come from a table of 66 real sites, which a test holds against the console's coastlines. It threw out Syowa and Neumayer, on an islet and an ice shelf.
Seeing every orbit takes 79 degrees of latitude, and Svalbard has only 78.2. So ten sites are set aside for the nations' first stations.

## What the judges may know
The auditor blames a nation only for what it must have heard. A grant must be in view by some orbit that its nation could still believe, and a run by the true one.
A burn or a blackout excuses a grant that didn't run. Drift never does, or a ground without margins would pass.

The reference scheduler knows the true orbits, and keeps no margin. Had it gone by the published ones, it would have lost orders to drift, and so flattered us.
`needless` does allow the ground's margin of 2 s and 0.1 degree, since no ground can do without one. These are simulated:

| | `physical`, seed 4 | four days, 2,864 grants by place on 12 satellites |
|---|---|---|
| as built | 25,825 grants, 5 needless refusals | fill 97.4% |
| `needless` allows no margin | 91 needless, or 0.1% of orders | |
| the ground keeps no margin | 25,888 grants; 37 more lost to orbits | fill 95.8%; 46 violations of `grants_run` |

## What the runs found
- **A credible lie blinds every antenna.** Once elements are a day old, any place along the track could be the result of a burn. In 12 of our first 400 seeds a pilot
  published a false one, no station found the satellite, and its sealed orders stayed open. None was lost or ran twice. Our mistake was to call that "mended": the lie still stood.
  The seeds now end as people would end it, by appointing another pilot, and must then come to rest. We did not try going back to older elements after silent contacts.
- One more seed stayed open, because the new pilot was a nation that had lost its ledger, and so signs nothing. The seeds now appoint again.
- After a burn of 60 m/s, partners rightly refuse the new orbit, and then every later one too, until each loads it by hand. The auditor had expected them to take the next.

Six mistakes that we planted in the real rules were each found within 40 seeds. Of 1,500 seeds one failed, on a check of deeds that has nothing to do with physics.

## The figures
Two drills of `physical` ran on one machine of 32 cores. Neither had a violation or a missed cutoff, and each used about 6 cores.

| seed | orders, granted | fill: overall, hot, worst nation | p99: own, borrowed, refused | local p99 | needless | ran; lost to burns and blackouts |
|---|---|---|---|---|---|---|
| 1 | 97,505, 24,272 | 99.5, 99.3, 98.7 | 20, **128**, 11 ms | 16 ms | 15 | 98.8%; 200 |
| 4 | 94,325, 25,816 | 99.3, 97.0, 97.8 | 12, **104**, 12 ms | 11 ms | 14 | 98.8%; 204 |

All other due grants ran, but for those that a cut took. **The worst p99 misses 100 ms.** In the simulator, where work takes no time, it is 85 ms on all six seeds that we tried.
There, half of seed 1's borrowed grants wait one round trip, and 0.4% wait longer, nearly all as the cut heals. So the p99 is nearly the slowest of the round trips, with 20 ms left
for three commits in two nations, when one commit's own p99 is 11 to 16 ms. That accounts for 104. It accounts only in part for 128, in a run whose processors waited twice as long for
their host, and we didn't keep that record. `region` has 124 ms on the reference fleet, on four machines, so we see no sign that physics is the cause.

We had expected sightings to be the cost. They take 0.1 ms an order, a fifth of the simulator's time, and over half of that is finding the next light for orders that are refused
as dark. Revising timetables after burns took more: 27% at first, and 20% once a ledger indexed only a revision's difference.

With blocks of 20 s, twelve seeds of `physical-random` and three of `physical-chaos` had no violation in the simulator. Fill was under 95% in three of the twelve, at 74 to 94.5%, and in one of the three, at 94.9%.
The desks of those three [cancel most of their orders](cancelled-and-sealed.md), and fill less still on the reference fleet, 65 to 93%.

On real processes, `physical-chaos` had no violation among 146,395 orders, and filled 96.6%. It ran on four cores, and so at a third of its speed.
