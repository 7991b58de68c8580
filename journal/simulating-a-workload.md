# Simulating a workload

## The problem
Lending has to be judged on hundreds of seeds, and a full-size drill takes four minutes and a whole machine. The simulator could
not help. Its Accord was tiny, its commits took up to 60 ms, its links reordered, and its leader was a copy of the node's that had
drifted: it never split a large report, never repeated a tick that left work undone, and after a restart gave up silent stations at once.

## One leader
Booking, ticking, scheduling, signing deeds and taking in reports moved into package `control`.

We weighed one machine with one `Step`, as Raft's `RawNode` has, and did not build it. Planning an hour of antennas takes some 15
milliseconds and drafting a crowded segment several, and a tick or a deed must wait for neither. So a `Leader` hands out a list of
`Chore`s. The node gives each a goroutine, the simulator steps them in turn, and neither knows what the chores are, so neither can
leave one out. A chore is lent the ledger through a function, for as short a time as it needs, and signs outside that.

To see whether the tests hold them, we removed 16 chores and rules from `control`, one at a time. Five went unnoticed at first:
naming later keys in a tick, forgetting old bookings, larger segments, refreshing before the cutoff is near, and a new leader's
keeping its predecessor's survey. Each has a test now, and all 16 fail one.

The old copy refreshed a far contact's segment only one time in ten, so that a cut left stations old ones. The search for broken
promises keeps that by running the real rule at 100 bytes a second in place of 10,000. It still finds every planted bug.

`bench/month` keeps its own few lines for ticks and deeds. It writes a month of history in large steps, and measures no decision.

## A lifelike world
`boreal simulate NAME` fills a drill's record, and the drill's own function judges it. A commit takes 0.7 to 1.5 ms, a message
half a round trip, and claims go with the heartbeat. A partner is heard until a second after its last one.

We played four small workloads both ways, once each, with the drills on four cores of a busy machine. Each pair is simulated, then real.

| workload | fill % | needless % | waited % | deeds | catch-up s |
|---|---|---|---|---|---|
| `smoke`, seed 1 | 100.68, 100.72 | 0, 0 | 2.07, 4.31 | 126, 124 | 0.28, 0.18 |
| `smoke`, seed 2 | 98.81, 98.68 | 0, 0 | 0.72, 0.59 | 101, 89 | 0.20, 0.16 |
| a crisis of 4 nations and 40 satellites | 98.96, 98.92 | 0.01, 0.02 | 1.36, 1.80 | 433, 450 | 0.51, 0.53 |
| 3,000 orders for exact seconds or places, a cut and a killed leader | 99.80, 99.99 | 0, 0 | 32.00, 31.77 | 1,282, 1,266 | 0.45, 0.44 |

- We first guessed that streams flow again 700 ms after a cut. Catching up then took 0.7 to 0.9 s, against 0.2 to 0.5 s in the
  drills, and `smoke` 1 filled 99.99%. Four round trips fits them better. It was fitted to these same four runs.
- The one gap left above a point is `waited` in `smoke` 1. Its round trip is 20 ms, and in that drill even grants on the nation's
  own quota had a p99 of 38 ms. Work takes no time in the simulator, so it can't show a busy processor.
- While the simulator still had its own copy of the borrower, it filled 91.9% of `smoke` 2 where a drill filled 99.0%.

Nothing was compared at the full size.

## Speed
`crisis` on one core, with its audit and the reference scheduler:

| | seconds |
|---|---|
| at first | 65 |
| with the real courier, which skips unchanged satellites, and no sealing at each far booking | 50 |
| with the three changes below; the report stayed the same | 36 |
| with the present lending, which makes twice the deeds | 43 |

- Checking signatures took 8 s of the 50, and a third of `exact`. We thought of a cheap stand-in for Ed25519, but that would put a
  way round signatures into the program. Instead `msg.CacheOwnSignatures` lets a process skip the check of a signature that it
  has itself just made. That changes no answer, so the search for broken promises uses it too. Signing still costs 4 s.
- The memory store copied its tree at every scan, and the next writes then copied nodes. It now copies when a write meets a scan.
- Stations looked through all their contacts six times a wall second. They now do when a cutoff has come.

One check is skipped outright: a partner's deeds go to the ledger as already checked, until there has been a vote. Nobody forges in
these runs. Nothing now stands out in a profile. A run of `crisis` needs 2.8 GB, and one of 16 nations took 9.7 GB and two minutes.
