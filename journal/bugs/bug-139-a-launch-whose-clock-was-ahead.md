# Bug 139: a satellite that was launched with its clock ahead took no command, even once it was set right

## How it showed
The review of [bug 4](bug-04-satellite-founding.md)'s narrowing found it, with real processes. A satellite was launched with its clock a day ahead, and the stations soon set it right.
Twelve orders of three nations stayed `sealed` past their windows, and none was loaded, in two runs. With a right clock, or before that narrowing, all twelve ran.

## Cause
A launch takes no command that was written before it started. It kept the time of its start as its wrong clock had shown it, so every segment seemed older.

## Fix
It goes by the start of the boot, which is set back with the time, as far as a majority of the owners bear that out (`beforeLaunch` in `onboard/time.go`).

## Tests
`TestALaunchWhoseClockWasAheadTakesCommandsOnceItIsSetRight`. With real processes all twelve orders run again.

## Cost
None. A launch whose clock is ahead still takes no command until it has heard a majority.

## Review
With real processes, a satellite was launched with its clock a day ahead at the start of an Accord. All 24 orders of three nations ran, once each.
Then one was founded a second time, nearly three hours into its life, with its clock a day ahead. A cancelled order did not run, nothing ran twice, and all 12 new orders ran.
Three orders that were on board the first launch were `missed`, as they are with a right clock. So were two more, which a right clock runs. By reading, owners go on answering the first launch's
report, so nothing lowers the second's bound on the time until it has been up for as long. That is part of what is left of [bug 4](bug-04-satellite-founding.md#what-is-left).
