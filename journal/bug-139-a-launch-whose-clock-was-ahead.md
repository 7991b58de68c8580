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
