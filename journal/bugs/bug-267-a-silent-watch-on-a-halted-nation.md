# Bug 267: `order watch` waited in silence for an order that a halted nation lacked

## How it showed
A tester read it.

## Cause
A halted nation says 503 for an order that it lacks, and a watch of one order outlasts every 503.

## Fix
The command first reads the order, within `--timeout`, and fails with the nation's words.

## Tests
`TestAWatchSaysThatAHaltedNationLacksItsOrder` fails without it.

## Cost
One more read. A watch that starts while the nation has no majority gives up after `--timeout`. One that has started still waits in silence, as does the Go client's `Watch`.

## Review
On real processes, a watch of an unknown order said so, and one of an ended order printed its end. A halted nation was tried only in the test, which passed 20 times.
