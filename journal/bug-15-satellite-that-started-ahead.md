# Bug 15, on board: a satellite that started ahead stayed useless once it was set right

## How it showed
A satellite restarted with its clock a year ahead. Stations set it right within seconds, and yet every order of every nation ended
`no_record`, as all would have for a year.

## Cause
Time on board never went back within a boot, and the boot's own start kept every window before it from running. An order that had
run at such a time brought it back at every restart.

## Fix
Time on board follows a clock that is set back, as far as a majority of the owners bears that out by their
[ceilings](bug-12-late-runs.md) (`keepTime` in `onboard/time.go`). The boot's start and the hardware's dates go back with it. Stations alone
can't do it, since they sign nothing. Until the majority is heard, commands get no answer and are sent again.

Nothing runs twice, since that never rested on this clock: a boot has its own outcomes, and each owner says how far earlier boots can
have got. Two other things did rest on it, and now have rules of their own. A lane takes no command from before its last run. And old
records are dropped only by a time that most owners allow for, so a leap and a liar can't make the satellite forget deeds that it will need again.

The simulator kept a satellite's wrong clock on record until the true time had caught up, and the auditor's `enough_happened` excused a satellite
for good once it had been struck. Both excuses now end with the fault. The simulator then found that time went back too late for the deeds in the very segment that
completed the majority (seed 1310470).

An owner whose own order ran at the wrong time, which takes its replicas' clocks and the satellite's to be wrong together, can run nothing
before that time on that satellite until it has a new mandate. That would be out of order.

## Tests
These fail without the fix: `TestASatelliteWhoseClockIsSetRightWorksAgain`, `TestASatelliteThatStartedAheadWorksOnceItIsSetRight`,
`TestAnOrderThatRanAheadOfTimeStopsNobodyElse`, `TestTimeGoesBackOnBoardInTimeForASegmentsDeeds`, `TestTimeThatGoesBackOnBoardRunsNothingTwice` and
`TestALeapAndALiarMakeTheSatelliteForgetNoDeed`. `TestTimeThatGoesBackRunsNoLaneOutOfOrder` guards against the fix itself.

## Cost
After a restart, a satellite drops no old records until a majority has been heard. The times in its log can go back. No format changed.
