# A quicker return, and cheaper news

## The problem
In `bench reunion`, a nation of 32 that was away for three hours showed its partners' orders after 6 s, but had their 448,000 deeds only after 105 s.
A deed has five signatures, and every nation's leader checks them all. In a profile of `world-small`, that was 18% of all processor time.

Every figure here is from one run on a crowded machine, so only large differences mean anything.

## What we kept
| change | gain by itself |
|---|---|
| **Tables of multiples for the keys that are checked most.** Nearly all signatures are by a few nations' keys, so the doublings of a check can be done once | `BenchmarkVerify`: 2.5 times as fast |
| **A page keeps accounts only for its deeds' parties** | By calculation, a satellite-hour with one loan takes 1.1 KB among 36 nations, and took 3.8 |
| **One replica of a relay says that it has no news.** While an owner was cut off, every replica asked all three of every other nation's for its log, every few seconds | A third as many of those calls. By calculation, all calls for a lost log fall from 54 a second to 26, at each replica among 36 nations |

The tables accept exactly what `crypto/ed25519` accepts, also for points of small order and second encodings. Checking in batches would not, and a satellite must never refuse what the ground has accepted.

`bench reunion`, with other work on its cores, and so far slower than the 105 s above:

| | deeds in | processor seconds: the busiest replica, the others | orders that failed | memory |
|---|---|---|---|---|
| before | 273 s | 417; 147 and 236 | 148 of 27,462 | 991 MiB |
| with all three | 233 s | 330; 162 and 201 | 817 of 23,503 | 1,081 MiB |

That shows no gain beyond the noise, and **the targets of 3 s and 10 s are missed.** We did not find out why orders failed.
Afterwards the leader still spent 30% of its time on signatures, at 40 µs each, and 8% on applying its log. Killed and started again before the changes, the nation granted after 6.0 s.
`--booked` has yet to be run.

## The coming hours' deeds first
We meant to have the deeds of the coming hours overtake the rest, and wrote the test first (`0077bb55`). But a lender's answer brings the deeds that its loan rests on, so a loan need wait for no log.
In virtual time, behind 3,600 deeds on links of 0.5 Mbit/s, the first loan was granted 0.8 s after the return.

The test passed 15 times without the race detector. With it, in 4 of 11 runs, each order waited undecided until its caller gave up, for 20 s and more. One other run took 2.1 s.
Those first orders were sent 0.2 s after the return, as the partners were first heard. That is bug 370, and we can't yet make it happen at will.

In a trace of one such run, the asks reached their lenders, and witnesses' deliveries came at once. But every reply on the borrower's own connections to its partners' leaders timed out.
Until an owner is heard directly, its authority is also followed on that connection. So the probable cause is that the backlog sets out there too, and replies wait behind it. That detour should have a connection of its own.

## Built, and left out: one replica fetches for its siblings
A nation's replicas share a link, and each fetches a backlog of claims across it. In commit `14e4141c`, once the link has held a backlog up for 3 s, all but one hang up and read that one's mirror. They turn to the next sibling if it is silent, or slower than their own streams were.

| a backlog of which one copy takes 4 s of the link, and three take 12 | until the others have it |
|---|---|
| no fault | 8.5 s, with 2.5 copies sent |
| the fetcher dies or freezes, after 1 s or 4 | over 10 s |

Without the change, two survivors should need 8.3 to 9.3 s. So it could break the promise of 10 s where that is kept today. We suspect what is on its way when a replica hangs up, which still crosses the link and is then thrown away.
Next, choose the fetcher before any of the backlog is sent: the owner could name its size first.

## Not built
- **No check of past hours' deeds among other nations.** It would save most checks after three days away. But a nation could then list a deed that no witness had signed.
- **Open orders before ended ones.** A log is one hash chain, so the owner would have to sign a second form of it.
- **Fewer records in the mirror.** With 5,000 satellites an order costs about two, since bundles go by satellite. Another layout would have every mirror fetched again, and lose what is older than the logs.
