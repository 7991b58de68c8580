# Bug 210: a clock that gains a second during an order costs the order that begins as it ends

## How it showed
A tester ran the check of promises while the host's wall clock gained 5 ms a second on its monotonic clock. In `away`, 111 of 14,027 orders expired `missed` with no other fault. Each was on board, and began in the second in which the one before it ended.
[Bug 12's journal](bug-12-late-runs.md) admitted this, but no known issue did.

## Cause
An order lasts its whole duration by the satellite's uptime. If the clock is set forward meanwhile, the next window opens while that order is still running.

## The first verdict
No fix. The two windows hold less real time than the two orders need. So they must overlap, or the first be cut short, or the second run late or not at all.
A gap between all windows would hide small steps, at the cost of that capacity. It was not built.

## Review of that verdict
It shows on real processes. Two steps of 0.6 s in a satellite's own clock cost the next order. It ran with no step, with a gap of a second, with the steps taken back, and after one leap of 3 s, which is ignored.
The test fails for that reason, and passes without the step. It would also accept a start that is a second late.

The argument holds if the step is right. If it is wrong, as here, the windows hold all the time that the orders need, but the satellite can't tell which it is.
So it shows that no fix is free of late starts, and not that there is none. The leeway already allows those (bug 73), and the first order was just as late if the step is right.
To put off a small step until the satellite is idle might save most such orders. That has not been tried. It can't save all while the clock keeps gaining and the windows leave no gap.

## Fix
An order now waits for the one before it, if that ends within 2 s of the window's opening (`due` in `onboard/execute.go`). It then runs for its whole duration, and passes the wait on to an adjacent order.
All the other checks are made when it really starts, so the leeway still holds. The wait is no addition to a busy host's grace, and a late host causes none, which is where [bug 12's second try](bug-12-late-runs.md) failed.
The clock and its steering are unchanged.

An order can now wait past the end of its hour. That hour's books are kept until it has started, or the satellite would panic.

## What stays open
An order that would wait over 2 s is `missed`, and the wait begins again from nothing. At 5 ms a second, that takes over 400 s of orders with no gap.
Some limit is needed while a clock gains and the windows leave no gap. It could be as high as the leeway, but 2 s is the most that the check of promises allows at real speed (P31), and covers any one step that the satellite follows.
An order can also still be missed if the clock steps back just as its wait ends.

## Tests
These fail without the fix: `TestAClockThatGainsASecondCostsNoOrder`, which only lost its mark, `TestAClockThatGainsSlowlyCostsNoOrderOfAChain`, `TestLatenessDoesNotPileUpAlongAChain`, `TestAnOrderMayWaitIntoTheNextHour`
and `TestAnOrderRunsThoughTheClockGainsDuringTheOneBefore`, which has the reviewer's two steps. `TestNoStepsOfTheClockMakeOrdersOverlapOrRunLate` attacks it with random steps.
`TestAClockThatGainsThreeSecondsCostsNoOrderOfAChain` is expected to fail.

We played `away` once with the fix and once without, in builds whose satellites took 5 ms of each second for a gain of the clock. Without it, 122 orders on board were missed, each adjacent to one that ran. With it none was, and 13,037 ran.
The host was starved in both, and 12 and 29 more came on board too late. 1,000 seeds of the simulator passed, `slow-stations` held, and `satellite-clocks` and `cut-short` showed only bug 70.

## Cost
An order that would have been missed starts up to 2 s late by the satellite's clock, and ends that long after its window. So may the adjacent ones after it, which used to be on time. No format changed.

## Review of the fix
It held on real processes at real speed, with four adjacent orders of two nations. After gains of 1.2 and 2.4 s all ran, whole, in turn and never two at once. Without the fix the second was missed.
A gain of 3.6 s, a pause past the wait, and steps back during it each cost that one order, which was reported `missed`. After a kill during the wait it is `no_record`, where it used to be `missed`. Nothing ran twice.
An order that is cancelled or revoked while it waits does not run (`TestAnOrderThatIsCancelledOrRevokedWhileItWaitsNeverRuns`). The auditor allows the 2 s. The tests fail without the fix, and one panics without the rule for the hour's edge.

The run of `away` without the fix broke two other checks. A deed that stayed in transit was [bug 239](bug-239-a-deed-that-waits-past-its-hour.md).
And a nation refused two orders as `no_pass`, 7 s after a cut of a minute had ended. The check allows 5 s. Its starved leader had heard its partners again only about a second before, and had just stalled for 3 s.
It had their timetables, and was granting windows in those ranges 5 to 7 s later. So it had probably yet to hear their stations, which are not [in doubt](bug-145-a-station-that-is-silent-for-a-moment.md) once they are lost. The record can't prove that, and it was not repeated.
A leader that stands still while a station comes back did give such refusals, with real processes. That is fixed as [bug 244](bug-244-old-news-of-stations.md).
