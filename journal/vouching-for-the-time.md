# Once, whatever the satellite's clock says

## The problem
A satellite whose clock is ahead runs an order early. It loses its disk and is set right. Its owner sees a window that is still
to come, sends the order again, and it runs twice. We knew from the simulator, and had capped its satellites' clocks at 30 s
ahead to keep it out.

## Options
We built only the last. The others fell to argument.
1. **Never send an order to a second boot.** It needs no clock, and every restart costs all that was on board.
2. **A better flywheel.** A boot that starts ahead has nothing to compare with, and stations may lie.
3. **The owner goes by the clock in the satellite's reports.** The clock can leap after the last report, and any report can be lost.
4. **Run only once the owner's signed time has reached the window.** That time is always a little old, so every order would be late.
5. **The same, with a leeway that both sides know.**

## The rule
A segment says when it was written. So the owner's clock has reached at least that, plus the monotonic time on board since.
A station can only make that less. The satellite still starts an order by its own clock, but only within the leeway of this
time. Otherwise the order is `missed`. Each owner vouches for its own orders, so a liar harms only itself.

Booked segments are minutes or hours old. So a satellite asks for a fresh one when half the leeway is used up, and gets an
empty segment in the same contact. The replies that end safe mode are fresh too.

The owner then knows how far any earlier boot can have got: to the new boot's start, plus the leeway. It dates that start by
its own clock, less the uptime in the report. The new boot runs nothing up to there. Without the uptime, each restart would
lose a leeway after its first contact. With it, the wait for that contact has usually used the leeway up.

The leeway is 20 s plus the notice that a segment needs: 25 s at real speed, and 80 s at 60 times.

## What failed
We first trusted no clock at all, not even at the launch, and began from the charter's start. Two station tests failed. An
owner that was away for the first contact lost an order that was safely booked. So a launch now vouches for its own clock, once.
Whoever passes `--found` is already trusted with more than that.

## Measured
- The simulator now puts satellites up to 6,000 s ahead, in flight and at a boot, and restarts them as they are set right. The auditor
  now also judges an early start by the true clock. Without the rule, one of the first few seeds fails `runs_once`.
- The cost, in 200 seeds with true clocks and 442 restarts: 7 orders expired for want of a fresh time, and 12 were kept out
  by the leeway. 1,040 ended `missed` or `no_record` in all, and 8,815 ran. So it is not free: about 2% of what faults cost.
- One `crisis` drill, on a machine at a load of 100 to 350: 99.987% ran, with no violation.

## What a review found
- **One wrong replica was enough.** With a sibling unheard, the ledger goes by the earlier of two clocks, and so dated a boot too
  early. A satellite that came back empty, with its clock behind too, ran an order twice. A batch now says how much later it may
  be, and a boot is dated by that. The story is `two_clocks_that_are_behind`.
- **A liar did not harm only itself.** The time and the leeway were kept by owner, so what a thief of a key allowed outlived its
  revocation, and the next mandate's order ran half an hour early. They are now kept by mandate.

## What is left
A clock that is ahead by less than the leeway starts orders that much early. One that is behind starts them late. Neither
runs one twice. What holds if most of an owner's replicas have wrong clocks as well is in [a-nations-time](a-nations-time.md).
