# A cheap no

**The problem.** [`place-bursts` 9731 had a worst p99 of 658 to 1,148 ms](figures-after-the-six-causes.md), and its slowest orders were refusals in the leader's search. `plan-uploads` 9734 had 331 to 346.

**Both still miss 170 ms on real processes.** The first now has 374 to 406, and the second 262 to 344.

## How it was measured
`bench/lending -slow` says what each slow order waited for. With `-computing`, commits and ticks take the processor time that they really take, and without it computing is free.
Both workloads were cut short, at 4,200 s and 2,700 s. **Figures are this model's, and single runs, unless they say otherwise.** The host was busy, so runs with `-computing` differ by a fifth or more.
Runs without it repeat exactly, but any change sends them down another path, and one burst sets the p99 of refusals.

We expected the lock to be all of it. But with computing free, refusals still had a p99 of 303 ms.

## `place-bursts`
| change; each adds to the one above | computing free: p99 of loans, of refusals | with `-computing` |
|---|---|---|
| none | 154, 303 | 265 to 286, 491 to 526 |
| one index of vacancies; an order keeps its sightings, and sleeps until the bookings in its way have ended | 161, 314 | 168, 387 |
| a refusal waits only for bookings that are older than its order | 165, 166 | 169, 282 |
| the mirror is believed over a quote about later cancellations | 155, 139 | not run |
| an order names its seconds while its ask has yet to leave, which [an upload needed](#plan-uploads) | 147, 210 | not run |
| a silent partner's seconds are found past latecomers' bookings | 152, 134 | not run |

On seeds that nothing was tuned to, with `-computing`: 9801 had 150 and 115 after the fourth row, and 9802 had 165 and 152 after the last. Seed 9800 had 171 and 123 before any change, so not every seed is hard.

- **The index** had kept taken seconds, once for each kind of screen, and a market's own screen kept nothing. It now keeps what is vacant and whose that is, in leaves of 120 s, for all of them.
  An order with no window used to be planned again, over 64 sightings, whenever a loan came on any of their satellites: some orders thirty times. While over 150 orders waited, the controller took 1.47 s before and 0.75 after.
- **Latecomers.** We guessed that refusals waited twice because bookings fell through. Of 1,025 bookings in two bursts, 2 did. Each slow burst met a partner's burst of cancellations:
  newer orders booked the windows that came free, and the old order waited for each of those loans in turn. Such a window was not to be had when it came, so it now counts those bookings as granted.
  It still takes a window that it finds free as it wakes. That makes a grant of 250 ms, where a refusal would have taken 125.
- **Quotes.** A quote is believed for a second, so a window that was cancelled after it took a survey before its loan.

**We did not move the judging to other threads.** Searches that run side by side pick the same window, and commits would wait for all of them. After the first change the searches were half of the controller's time in a burst, and planning, reviews and promises the rest.
That design was not built, so this is an argument and no measurement.

## `plan-uploads`
An upload of exact windows took three deeds for every four orders. Each deed is signed, countersigned by six witnesses, and committed by all. So once an upload is under way, a loan has all that its lender has free of that hour. What the plan doesn't use goes back.

| what is taken for a plan | deeds | p99 of loans, with `-computing` |
|---|---|---|
| nothing | 13,558 | 212 |
| four orders that wait in one slot | 6,901 | 154. But nations that raced for one hour took it whole from each other |
| eight: "Try taking eight orders in one slot for a plan" | 8,774 | 165 |
| **24 that wait in all, and two in the slot** | 6,602 | 155 |

It costs deeds where a plan comes all at once: with the second row, `plans` 9805 had 699 where it had 474, which we take for margins going back. `exact` 9804 and `crisis-narrow` 9805 did not change.

The wider margin showed an older fault. Orders counted on another's margin, and a lender at its floor leaves the margin out. So a batch got one window for each round trip.

## Other traffic
Of the seeds 9806 to 9813 of `random`, to 4,500 s and with `-computing`, three met the target.

- In 9806 a plan met floors, and ticks took 100 ms: a quote with a floor had every second of its hour tried, for each length of order. Only starts up to the first that is allowed are tried now.
  To 1,700 s, the p99 of loans went from 327 ms to 216, and the refusals that took over 100 ms from 47% to 6%. With computing free the figures are as before.
- 9806, 9808 and 9811 have six cuts or more, and their refusals have a p99 of 555 to 1,190 ms. Those wait for a lender to be found silent. That was not changed.
- 9810 has 32 nations, and 97% of its orders are exact. Its p99 is 423 ms, and most slow loans wait for the pace of asks or ask twice.
- In 9812, 1% of loans ask twice, and the p99 is 208.

## On real processes
An AMD EPYC virtual machine with 32 cores that did nothing else played `bbce304f`, which lacks the last row of the first table. It waited 1 to 3 processor seconds for its host in each run.
The earlier figures are from another sitting, so **old and new did not run in turn,** and other changes lie between them. No audit found a violation.

| | `place-bursts` 9731, before | now | `plan-uploads` 9734, before | now |
|---|---|---|---|---|
| own p99 | 254, 226, 232 | 190, 177, 175 | 42, 50, 46 | 62, 44, 42 |
| borrowed p99 | 432, 354, 429 | 302, 278, 275 | 331, 346, 333 | **344, 272, 262** |
| refused p99 | 1,030, 658, 1,148 | **406, 374, 384** | 141, 99, 153 | 171, 87, 59 |
| p99 on quota held | 178, 192, 175 | 129, 121, 118 | 69, 73, 65 | **116, 78, 67** |
| fill at its lowest, %: overall, hot, worst nation | 100.9, 100.1, 96.5 | 100.6, 100.1, 96.1 | 100, 100.1, 99.9 | 100, 100.1, 99.9 |
| cores | 9.1, 8.6, 8.8 | 8.9, 8.8, 8.8 | 10.2, 10.5, 10.7 | 9.8, 9.3, 9.3 |

## The needless refusals
Those runs of `place-bursts` had 54, 38 and 61, more than before. Nine or ten were `no_pass`, and 27 to 50 `partner_unreachable`.
The six examples of the latter that we read were routine orders, and the auditor said that their own nation had held the seconds. The four windows lay in a home stripe, or 10 s past one.

The auditor counts a loan as its receiver's for all of a refusal's span, so that nobody is excused by asking and not waiting. It did so for home seconds too, which a pressing order of the same burst had borrowed, and which the routine one never could have.
That would explain why the count rose with the home half. It now judges home seconds by who held them as the span began.
One slowed drill (`--speed 25 --ends 2400`, on a busy host) was audited both ways: the two needless refusals of places went, and three of `no_pass` stayed.

## What stands in the way
- **A loan in a burst takes 185 to 230 ms on real processes, and no one step is to blame.** In the slow seconds, the request's commit took 5 to 10 ms, the controller up to 20, the ask 92 to 112, witnesses 35 to 45, the decision's commit 10 to 30 and stations 10.
  The model has no Raft, signatures or HTTP, and shows none of that. We did not find where an ask's extra 10 to 30 ms go. One suspect is untested: a lender with no waiting orders of its own stays on two threads until it uses 1.2 cores.
- A refusal in a full area waits for one such loan, and then searches once more.
- 20 ms on quota held is still out of reach while a `now` order waits behind an earlier window's loan in its lane.
- The most places and loans a second on ten cores were not measured.
