# Bug 12: a satellite whose clock was behind ran orders late

## How it showed
A satellite restarted five minutes behind. It ran an order of 4 s five minutes late, and logged it as on time. When stations set a clock
forward during one owner's order, the next owner's started before that had ended. A suspended machine woke up behind in the same way, and in a fast
trial any order could start two wall seconds late.

## Cause
Owners bounded the time only from below, which keeps orders from running early. Nothing bounded it from above. Overlap was judged by the clock, which
can be set. And `clock.Steered` took a suspension for a leap, since the monotonic clock stands still in one.

## Fix
- Each segment says by when its owner had the boot's newest report. That, and the uptime since, is the latest that it can be (`onboard/time.go`). An order
  starts only if this *ceiling* is within the leeway of its window, and is otherwise `missed`. The satellite asks for the time when half of that is used.
  The segment's own date would not have been enough: one that was booked twenty minutes ago shows nothing to a clock that is five behind.
- An owner whose clock was once ahead loses nothing after it answers a newer report, whatever a station replays.
- The ceiling holds in a fast trial too, so a busy host's grace ends at the leeway. Within that, orders whose windows a late host
  wakes up to are still started together. To miss them instead would lose orders at every hundredth of a second of delay.
- An order doesn't start until the one before has ended, by uptime.
- On Linux, `clock.Steered` counts the time that the kernel says the machine was suspended. A hypervisor that stops all of a guest's clocks still leaves
  it behind, until an owner's next segment shows that.
- The auditor's `runs_once` judged lateness by the satellite's own clock. It now goes by the true one as well, unless most of the
  owner's clocks have been wrong too (seed 1310764): the ceiling is only as good as its owner's word.

## Tests
These fail without the fix: `TestASatelliteThatStartsBehindRunsNothingLate` (real processes), `TestRulesThatStartBehindRunNothingLate`,
`TestAStaleSegmentLetsNothingRunLate`, `TestAnOrderIsNotRunLongAfterItsOwnersSignedTime`, `TestTwoOwnersOrdersNeverRunAtOnce`,
`TestNoGraceReachesBeyondTheLeeway` and `TestASuspensionIsTimeThatPassed`, which feigns the kernel's count.
The stories `a-window-past-for-its-owner` and `an-empty-disk-and-a-wrong-clock` expected runs that were 34 and 10 minutes late. They now expect
`missed`, and go on to show an order that runs once the time is right.

## Cost
Orders that would have run late are missed. After a restart, one of the satellite's reports must reach the owner's ledger within the leeway, as one
reply already had to reach the satellite. While an owner's replicas disagree on the time, that doubt counts against the leeway. At 60 times real speed a
host may be 1.3 s late, not 2 s. A segment grows by about 11 bytes, and a report by 4.

## Review
An owner's ceiling binds only its own orders, and moves the time on board only with a majority and the clock. A thin uplink doesn't raise it, since it is dated by the downlink.
Two parts stay open, with expected failures: `TestALateHostStartsNoTwoOrdersTogether` and `TestASatelliteThatWasFrozenRunsNothingLate`.
After a restart, the way of the best report counts against a late host's 1.3 s, and can take half of it before the satellite asks again.

The two stories did expect late runs, and still show that nothing runs twice. `late` and `TestStateStopsGrowing` gave times that no owner would, and check the same as before.
The auditor excused a late run for ever once the owner's and the satellite's clocks had been wrong. Both must now have been so during that boot.

The outside check then found two orders `missed` with no fault in force (`satellite-clocks`, seed 505). Each began just as another ended, on a satellite whose clock had been
corrected by a whole number of seconds. Readings jitter by a millisecond, so that number flickered by one, and each step forward looked like an overlap. It now
changes only when it is a whole second off (`TestAClockThatWasCorrectedDoesNotSeemToBeSetAtEveryReading`).

That change was reviewed by reading, and nothing broke. The whole seconds stay less than one from the true amount, as they did when truncated, so the worst error in uptime
is the same, and so are the bounds on a run that is early, late or repeated. A step forward of under two seconds can go unseen and let two orders overlap by that much.
That was so before only around zero, and by under a second elsewhere; but witnesses move the clock by five seconds or more, so only a slewed host clock takes such steps.
A clock that really is set or slewed forward while an order runs still costs the one that begins as it ends. The test passed 400 times in 400, eight at once on four cores, and fails with the truncation put back.

## A second try for a late host
Once orders had an end ([bug 26](bug-26-an-order-that-is-cut-short.md)), we let each run for its whole duration from its real start, and had the next one wait for it, within
the grace. That is four lines, and cures `TestALateHostStartsNoTwoOrdersTogether`. `TestAFloodOfGrantsLosesNoneOfThem` passed with it, in one run. But lateness then adds up along orders that
follow each other closely, until one is `missed` with no fault. The simulator, whose satellites wake every 30 mission seconds, shows that at seed 9 (`grants_run`). So the
change was not kept. It would need a simulator that wakes a satellite for each window, and a measure of what busy hosts then lose. As it is, an order that a late host starts is finished when its window ends.

## Why a frozen satellite stays late
Between two contacts a satellite's only inputs are its clocks. They read the same in two histories:
- Nothing stopped. The window opens now, and the order should run.
- A hypervisor stopped every clock for five minutes. The window has passed, and the order should be missed.

To miss in both would run no order but during a contact. The order still runs once and in its turn, and no other runs at the same time. The owner's next segment ends the lateness.
