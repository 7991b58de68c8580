# Bug 178: setting the time back in a halt left lanes closed

## How it showed
A review read it in the code, and a tester showed it with real processes. A nation that was two days ahead acknowledged an order, and was restored from a backup. Its time was set back, and its halt then overruled. The order stood, and new ones were refused `behind_lane`.

## Cause
Setting the time back cancels such orders, but a halted ledger cancels nothing, and nothing came back to them.

## Fix
An overruling cancels them too (`clearTheWay` in `ledger/time.go`).

## Tests
`TestAnOrderFromALeapClosesNoLaneThoughTheTimeWasSetBackInAHalt` fails without it.

## Cost
One walk over the live orders at an overruling. The ledger's version rose.

## Review
The test fails without the fix. Reading found no fault. A second overruling cancels nothing twice, and an order that was granted after the setting is left alone. The review ran no real processes.
