# Bug 4, on board: `--found` left on ran a cancelled order

## How it showed
An order was cancelled on board, and reported so. The satellite's disk went bad, and it started again with the same command line. A station
still had the order as first booked, and the satellite ran it.

## Cause
With `--found`, any empty disk was a launch. Every launch has the same boot id and no safe mode, so the second took the commands that
were meant for the first.

## Fix
The flag is gone. `boreal satellite found` leaves a mark in the data folder, and the next start uses it up (`satellite/found.go`). An emptied
folder has no mark, so its satellite starts in safe mode. The command refuses a folder that shows an earlier start. A start
ignores the mark if the satellite's log shows one, or if the mark is over ten minutes old, as in a copy of the folder that was put back.
Nothing can stop an operator from founding a satellite again after deleting both its folder and its log.

## Tests
`TestASatelliteIsLaunchedOnlyOnce` tries a corrupt disk, an emptied folder, and one that is founded again. With the flag, the cancelled order
ran in all three. Also `TestASatelliteThatHasFlownCannotBeFounded` and `TestAnOldFoundingLaunchesNothing`.

## Cost
A command line with `--found` is refused. The launcher runs one more command for each satellite's process, at the first start.

## Review
A second founding with no trace of the first is open: `TestASatelliteThatIsFoundedTwiceRunsNoCancelledOrder`. So is a folder that is put back within ten minutes of its founding,
if the log is gone too. A launch is by definition a start that asks nobody, so the only cure is not to found, and the unit in `deploy/` doesn't.
