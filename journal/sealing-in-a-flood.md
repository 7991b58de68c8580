# Sealing in a flood: what can't wait is sealed in every tick

## The problem
An order must be sealed before the cutoff of its last contact. Sealing is done by a tick, which goes through the log like any order.
A tick changed at most 512 orders, so that new orders never waited long behind one, and the leader sent another at once if work
was left. Under a flood, that next tick queued behind thousands of new grants. So a client could get orders granted faster than they
were sealed, and they expired as `no_pass` with nothing broken.

We first saw it as one failed run in six of the [flat-out benchmark](flat-out.md). A flood test existed, and passed: its orders were all for one
satellite, so they soon lay days ahead or were refused, and needed no sealing. The harm comes from near windows on many satellites.

## Making it happen
Running the benchmark again was no use: the old code passed six runs of six on a slower machine. Two new tests show it.

| | before | after |
|---|---|---|
| the ledger alone, 1,500 grants between ticks: not sealed by their last cutoff | 43,677 of 53,400 | none |
| real processes, 240 satellites, batches for 15 s: did not reach the satellite before the window | 48,885 of 67,101 | 0 of 66,568 |

They are `TestGrantsThatOutnumberTicksAreStillSealedByTheirLastCutoff` and `TestAFloodOfGrantsLosesNoneOfThem`. The second row is one run each, on a busy machine.

## The options
Only the last was built at first. We came back to the second [later](#that-was-not-enough).

- **Turn orders away while sealing is behind.** Being behind is normal after a station fails, when hours of windows come within reach at
  once. The nation would refuse work just when it is needed, and honest desks would pay for a flooding one.
- **Seal an order in the commit that grants it.** That covers grants, but not the windows that time brings near, which can be
  one for each second of each satellite. And the first answer would say `sealed`, where desks expect `accepted`.
- **A larger tick for everything.** Orders would often wait behind sealing that could have been spread over minutes.
- **Two allowances.** An order is pressing if every contact that could still carry it is within three notices of its cutoff. A tick
  does its ordinary 512, and then up to 32,768 pressing ones. A nation's three replicas let about 18,000 orders into the log at once, so
  sealing what is pressing always gains on granting. In calm times nothing is pressing, because it was sealed long before.

## What it costs
Flat out, in six alternating runs on 32 cores, the median was 52,700 grants a second before and 52,500 after. The p99 went from about 141 ms to 153.

In a flood, an order may be sealed only in time for its last contacts, and not for the two of its owner's own that it usually gets. So a
cut in the middle of a flood can strand orders that it otherwise would not.

A tick now looks at every lane each time, so we gave lanes bounds that let it pass over those with nothing due. With 2,500 satellites an
idle tick fell from 207 µs to 41.

## That was not enough
We had assumed that a flood does its harm by its number of grants. An outside check then sent floods that were granted little or nothing,
but were costly to decide: orders that each need a loan, orders that stay queued, and orders for a place. Honest desks' orders were sealed
after their last cutoff, and expired as `missed`. There was hardly any backlog of sealing. The tick itself took up to 2.6 s to get through the log.

We guessed that the ledger's thread was full. A profile showed it busy for a sixth of the time. Half to three quarters of a replica's processor went on orders
asking whether a loan was worth waiting for, thousands at once. Each holds the ledger for reading, and Go's lock lets every waiting
reader in between two writers. So each batch that was applied waited for thousands of searches.

1. **Two orders search at once,** and a desk's batch sends one at a time to join that queue.
2. **A batch is limited by what orders have lately cost,** to about 10 ms of the ledger's time. A replica has at most eight in the log.

That left ticks of up to 0.8 s on six crowded cores, against a notice of one second. So we added slack:

3. **A pressing grant is sealed in its own commit,** and waits for no tick. Its answer still says `accepted` or `held`, as it was when granted.
4. **While commits are slow, grants get more notice,** by three times the excess over 100 ms. A slow nation gives later windows, and keeps them.

The outside check's floods, one run each, with a whole Accord of five nations and the load on six cores:

| the flood's orders | honest orders missed: first version, with two allowances, now | the honest desk's p99, ms: with two allowances, now |
|---|---|---|
| stay queued | 8, 9, 0 | 2,645, 457 |
| need a loan | 110, 34, 0 | 4,057, 1,194 |
| name a place | 141, 0, 0 | 2,637, 816 |

The floods got through 13 to 32% fewer orders. We did not raise the ordinary notice instead, because a satellite's allowance for a stale
clock is tied to it.

## Bookings that woke the sealer for nothing
Under the race detector, `TestOwnersThatFloodAStationDelayNobodysSealing` once gave up before the station had taken its first 20,000 bookings. We first suspected a change to the station's lines.
The profile showed an older cause: every booking past its cutoff woke the sealer, even one that was turned down or had no contact, and the sealer then walked 4,096 slots twice with the lock held.
Now only a booking that leaves a plan to be made wakes it. With the detector, the test took 8.7 s before (one run, on a busier machine) and 3.7 to 4.2 s after. The rate limit alone takes 2.4 s.

## The booker waited for a batch at every step
`TestAFloodOfGrantsLosesNoneOfThem` lost 257 of 71,560 orders, and then 2 of 61,680, on a crowded machine. It looked like starvation. But the two were sealed 1.5 s before their cutoff,
the station's plan had the lane's other 766, and no station or satellite was over 20 ms late then. The wait for the keepers, which we suspected first, was at most 101 ms.

The time went on the booker's rounds. It let go of the ledger after every step, and in a flood it got it back only after the next batch. A satellite takes two steps, and a grant's notice doesn't count them.
It now keeps the ledger for as long as it waited for it, up to a batch's 10 ms, and signs meanwhile. We did not add the round to the notice, since followers grant too and don't know it.

| on 8 shared cores, one run a figure | longest round, ms | orders sent in the flood |
|---|---|---|
| at `b96ac982` | 447, 233 | 908,000, 885,000 |
| before this change | 1,053, 1,684 | 781,000, 687,000 |
| after it | 229, 229 | 841,000, 869,000 |

We did not find which change had made the rounds longer. Sealing all that is due for an own contact changes more lanes in each round, and is the likeliest.
