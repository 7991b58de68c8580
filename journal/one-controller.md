# One controller decides every order that is short

## The problem
An order that lacked quota lived in a goroutine of whichever replica its desk had called. That goroutine steered the ledger with seven flags, and chose from timers whether to wait, ask or refuse.
47 of 169 bugs came of that. A hedged copy borrowed for itself, later orders took its loan, and replicas sent desks to each other with 503s.
A lender's answer carried no deed, so the borrower guessed what it meant. The simulator ran a simpler copy of all this, and so found almost none of those bugs.

## What we built
- **The order waits in the ledger** (`Admit`), and the leader proposes its outcome (`Decide`), which every replica checks.
- **The controller is pure:** events in, actions out. The node, the simulator and `bench/lending` drive it. The simulator deposes leaders while orders wait, and lets the old one go on for up to 5 s.
- **A booking is only a window.** Whose quota pays for it is worked out afresh whenever its satellite changes. ff3034a kept an account of each loan through five states, and we need none.
- **An answer says exactly what is left,** with its last deed and its count of credits. A refusal is final only on quotes that are newer than the order, and only once both sides have seen the same deeds.
  That one rule replaces the guesses about crossing loans, passed-on seconds and unsettled deeds.
- **No wait can be circular.** An order in the line waits only for one ahead of it. If its booking falls, it goes to the back, and takes the rest of its desk's batch along.

## The floor: three ways to find what it allows
| | |
|---|---|
| Give what fits, and let the borrower guess (before) | It spent the floor's room on scraps (bug 195), and needed a rule against crumbs, which refused orders (bug 153) |
| Ask for "any N seconds in these runs" | Not built. It is incomplete for a window that spans two lenders, since each would choose alone |
| **Give all of a want or none, and send the floor's rule** | The rule is small: the kept runs, and how many windows of each length may go. The borrower's search is then exact. It costs a round trip, only where a floor binds |

A twin tries every window on copies of the lenders' ledgers. Its first two disagreements were its own: it didn't know that a reserve is the *last* seconds of an hour.

## The policy
We meant to take ff3034a's lending policy whole. We took its market, quotes and reservations, but **kept this line's forecast, cushions and margins.** That policy lends exactly what is asked, in many small deeds.
Here a deed still costs every nation a commit, and 335 bytes of uplink. We did not measure it on this line; that is worth doing once only a deed's parties commit it.

The allowance is gone, and so is the second policy above 13 nations: its rules for fewer, larger deeds now serve every size. With `go -C bench run ./lending NAME 1`, once each:

| | fill: overall, hot | asks | deeds | borrowed grants that wait |
|---|---|---|---|---|
| `crisis`, before | 98.2, 97.2 | 2,218 | 7,364 | 1.75% |
| `crisis` | 98.1, 96.6 | 2,169 | 4,306 | 1.85% |
| `crisis-many`, before | 97.4, 95.8 | 3,739 | 8,488 | 9.9% |
| `crisis-many` | 97.1, 94.7 | 4,505 | 7,454 | 9.7% |

The old rows flatter a little, since that copy of the loop gave a loan one round trip and no witnesses. Among 32 nations (`wide`) the old figures were 94.7 and 86.1. We stopped the new run after five minutes, so that is not measured.

## The gap between asks
The check of promises allows a lender 50 asks a second. A fixed gap would have to be 150 ms to hold that when all 42 pairs are busy, which is slow for a lone desk with one lender.
So the gap is 25 ms for each lender that is being asked, from 50 to 150 ms, after a burst of eight. Unlike the old pace, an ask that waits takes in every later want, so nothing waits longer than one gap.

## Wrong guesses
- We first sent the survey only when an order was planned anew. But a booking that merely changes lenders is never planned anew, so one order asked 31 lenders in turn. The test of 32 nations caught it.
- The market first read every partner's seconds along with the nation's own. A cut-off nation's search of 1,700 sightings then took 80 ms, and a batch of 1,000 missed its minute.
- We hoped to keep the trials in which a lender stalls for 1.8 or 2 s and the first attempt is granted. No detector can do that and also answer within 2 s. See [the changed tests](replaced-tests-controller.md).

## What new seeds and the check of promises found
About 1% of new seeds named a partner that nothing had kept from answering. The borrower had given up on a quote that never became firm, and blamed whoever had sent it.

| cause | mend |
|---|---|
| A lender that would lend nothing at all, by its policy, sent a quote that counted no credits. That looked like a quote from before a deed, and was asked for again and again | The quote says `refused`, which no deed can change |
| A lender debited in a cut's first 0.3 s, and answered before it knew of the cut. The borrower waited 10 s for the named deed, and never asked again | A quote whose last deed is pending is provisional. The next ask is told of the witnesses, within 2 s of the cut |
| A halted nation answered heartbeats, so it counted as a witness, and its empty quote gave a final no | Its heartbeats say that it has halted, and it counts as down |
| A lender whose mission time was ahead denied every second that it took for past, which gave a final no | It denies no such second, and its word on an hour outside its own range is provisional. The order waits out its patience, and may be tried again |
| Patience ran out for all lenders at once, and all that the order needed were named | One that answers is not named. If no other is, the reason is `search_incomplete` |

A station that came back between the plan and the commit turned a retryable refusal into a final one. `Decide` now says that the leader saw someone missing, and the ledger turns it down if nobody is.
One trial failed two times in eight because `status` called a link direct when the partner's log came in, up to a heartbeat before the detector agreed. `status` now asks the detector too.

Seed 45000012, one in about 6,000, left an order that was due in a cut unanswered for 11 s. Its first copy was lost, which took 3 s. By then the lender was back, but on a lossy link,
and a change of leader started the 10 s of patience afresh. Less patience for all would refuse loans on a starved machine, and a deed that takes 6 s must be waited for.
So only a lender that has lately been down gets less, 5 s, counted from when the replica first saw the order. Seed 34006336 had a lossy link within the cut-off side, which need never count as down. So any silence counts while some partner is down. That is no hard bound on a desk's wait, since more copies can be lost.

## Left as it is
One settlement is in the log at a time, which costs a borrowed grant up to one more commit. An order for a place holds up no later order, so one of those can move a lane past its booking, and it then books again.

## Measured on real processes
`164d889` and `d1352d74` took turns, three times each, on 32 quiet cores. The second has the controller, and also the failure detector, retryable refusals and the copy. We did not time those apart.

| | `164d889` | `d1352d74` |
|---|---|---|
| `exact`, to mission second 1,500: worst p99, ms | 1,117, 1,060, 1,001 | 218, 197, 196 |
| `crisis-many`, seed 8101, to 2,400: worst p99, ms | 1,291, 1,298, 560 | 187, 183, 181 |
| its fill, % | 93.8, 93.8, 93.9 | 94.7, 95.0, 94.6 |

The crisis took a tenth more processor time.

The first whole drills, one each at `8f4615fb`, had worst p99s of 1,063 ms (`crisis` 9200), 324 (`plans` 9201), 191 (`crisis-many` 9202), 193 (`exact` 9203), 225 (`region` 9204) and 1,488 (`random` 9205).
We put the first down to orders that queue at the start of the cut, wrongly. The fix of bug 113 was turning the hungry nation's orders away with 429, and each such order lost a second.
With that mended, [new seeds](../docs/performance.md) were played at `afc82f51`.

**A loose end.** `random` 9305 (three nations, no fault) filled 80%, twice, and 0.9% of its orders were needless refusals. Of 380, 355 were a final `no_time`. The three that we read were for about 250 s, and came after one round trip,
though the auditor found the seconds free. We guess at the lenders' floors, and did not read their quotes. Most other refusals were `behind_lane`.
