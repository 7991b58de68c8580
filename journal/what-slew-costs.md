# What slew costs, and how long blocks should be

**The problem.** An imager must turn and settle between two orders. Without a rule for that, 2,457 pairs of 2,995 orders by place ran back to back,
with turns of up to 84 degrees. How far it turns depends on the order before, whose target is another nation's secret, and which may be cancelled.

**The rule.** Every order claims the charter's worst case, out of its own nation's seconds, just before its work. No two nations need agree
on anything, and `escrow` is unchanged.

## Which seconds are the order's
We weighed two ways on paper.

1. Make the order longer, and hide the slew at the API. Placement, lending and the satellite would need no change. But an order would be charged to the
   hour of its slew and not of its work, and every receipt's bound on earlier boots would shift.
2. Keep the *window* as the work, and add a *claim* that has the slew too. Only what counts seconds changes.

We built the second. The ledger and the lending market each have their own search for free seconds, and both must look back
into the hour before. They share `AfterSlew`, and each is tested against its brute-force twin with a slew of 0 and of 3 s.
A slew begins only after the contact that brings its command has ended.

A slew can lie in one hour and its work in the next. A satellite forgets an hour's deeds as the hour ends, and would then have refused such an order
as `not_holder`. It now waits a slew longer. With that line taken out, `TestASatelliteThatSlewsRunsAllThatIsGranted` fails. That test was weak at first:
in a hundred walks it made one such order, since unasked gifts are a last resort. It now makes about forty, and counts them.

## The cost
The figures from here on were taken on commit ff3034a, where slew was first built. Its lending differed, and it had workloads that we lack.

The simulator played each workload on the physical fleet, with a slew of 0 and blocks of 20 s, and then with 3 s and 23 s. Each figure is one seed.
`crisis`, `exact` and `large` (cut to 120 satellites and two hours) were moved to that fleet by their headers.

| workload | seconds of work | on the hot satellites | fill | waited a round trip |
|---|---|---|---|---|
| `physical` | -5.4% | -16% | 99.1 → 99.5% | 1.8 → 2.4% |
| `crisis` | -1.6% | -3.7% | 99.9 → 99.7% | 1.6 → 2.2% |
| `exact` | -0.2% | -0.2% | 100.0 → 100.0% | 31 → 37% |
| `physical-random` 1 | -2.5% | -7.2% | 98.7 → 98.6% | 25 → 26% |
| `physical-random` 2 | -0.1% | 0 | 94.5 → 94.6% | 33 → 33% |
| `physical-random` 3 | -22% | -35% | 96.3 → 96.1% | 15 → 12% |
| `large`, 32 nations | -2.9% | -3.8% | 100.0 → 99.5% | 5.6 → 7.2% |

Fill hardly moves, because the reference scheduler slews too. The work that is done does. A typical order of 5 s now takes 8, so a satellite that is short
only of seconds would lose 37%. Most lose far less: an hour's energy pays for 1,260 s of typical work, which with its slews is still only 2,000 s.
Seconds bind where orders crowd into overflights.

## The length of blocks
With a slew of 3 s:

| block | `physical`: fill, waited, deeds | `crisis`: fill, waited, deeds | `exact`: waited | `physical-random` 1 to 3: fill |
|---|---|---|---|---|
| 13 s | 99.3%, 3.4%, 8,396 | 99.7%, 3.3%, 17,817 | 23% | 98.6, 94.3, 96.1% |
| 20 s | 99.4%, 2.6%, 6,234 | 99.7%, 2.4%, 14,710 | 33% | 98.6, 94.5, 96.1% |
| **23 s** | 99.5%, 2.4%, 5,750 | 99.7%, 2.2%, 14,095 | 37% | 98.6, 94.6, 96.1% |
| 35 s | 99.4%, 2.1%, 4,685 | 99.7%, 1.9%, 12,244 | 51% | 98.7, 94.5, 96.4% |
| 60 s | 99.4%, 2.4%, 4,355 | 99.6%, 2.3%, 11,400 | 65% | 98.7, 94.3, 96.4% |

We expected short blocks to lose fill to the scraps at their ends. They don't, since scraps are lent and joined. Length only moves who waits: long blocks
suit a crisis, and short ones narrow ranges. With 35 s a nation's turn comes every 245 s, which is longer than nearly every overflight, so a cut-off nation would
miss whole passes. With 23 s it comes every 161 s.

The least length matters more. With 32 nations blocks were 10 s, which can't hold a slew and an order of 8 s. Blocks of 13 s cut the orders that waited
from 9.3% to 7.2% and the deeds from 19,675 to 16,250, and raised the hot satellites' fill from 98.6% to 99.4%. Blocks of 18 s filled a little more still
(100.0%, with 7.5% waiting), but a nation's turn would then come only every ten minutes, in place of seven.

**So both lengths grow by the satellite's slew:** 23 s, and at least 13 s. That needs no new constant, and leaves a fleet without slew as it was.
The other lengths were tried by changing them in `charter/deal.go`.
