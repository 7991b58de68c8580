# Bug 210: a clock that gains a second during an order costs the order that begins as it ends

## How it showed
A tester ran the check of promises while the host's wall clock gained 5 ms a second on its monotonic clock. In `away`, 111 of 14,027 orders expired `missed` with no other fault. Each was on board, and began in the second in which the one before it ended.
[Bug 12's journal](bug-12-late-runs.md) admitted this, but no known issue did.

## Cause
An order lasts its whole duration by the satellite's uptime. If the clock is set forward meanwhile, the next window opens while that order is still running.

## Fix
None. The two windows now hold less real time than the two orders need. So they must overlap, or the first be cut short, or the second run late or not at all. Only the last breaks no other promise, and it is reported truly.
A gap between all windows would hide small steps, at the cost of that capacity. It was not built.

## Tests
`TestAClockThatGainsASecondCostsNoOrder` is expected to fail.

## Cost
None.

## Review
It shows on real processes. Two steps of 0.6 s in a satellite's own clock cost the next order. It ran with no step, with a gap of a second, with the steps taken back, and after one leap of 3 s, which is ignored.
The test fails for that reason, and passes without the step. It would also accept a start that is a second late.

The argument holds if the step is right. If it is wrong, as here, the windows hold all the time that the orders need, but the satellite can't tell which it is.
So it shows that no fix is free of late starts, and not that there is none. The leeway already allows those (bug 73), and the first order was just as late if the step is right.
To put off a small step until the satellite is idle might save most such orders. That has not been tried. It can't save all while the clock keeps gaining and the windows leave no gap.
