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
