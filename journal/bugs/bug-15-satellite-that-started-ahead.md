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
records are dropped only by a time that most owners vouch for, so a leap and a liar can't make the satellite forget deeds that it will need again.

The simulator kept a satellite's wrong clock on record until the true time had caught up, and the auditor's `enough_happened` excused a satellite
for good once it had been struck. Both excuses now end with the fault. The simulator then found that time went back too late for the deeds in the very segment that
completed the majority (seed 1310470).

## Tests
These fail without the fix: `TestASatelliteWhoseClockIsSetRightWorksAgain`, `TestASatelliteThatStartedAheadWorksOnceItIsSetRight`,
`TestAnOrderThatRanAheadOfTimeStopsNobodyElse`, `TestTimeGoesBackOnBoardInTimeForASegmentsDeeds`, `TestTimeThatGoesBackOnBoardRunsNothingTwice` and
`TestALeapAndALiarMakeTheSatelliteForgetNoDeed`. `TestTimeThatGoesBackRunsNoLaneOutOfOrder` guards against the fix itself.

## Cost
After a restart, a satellite drops no old records until a majority has been heard. The times in its log can go back. No format changed.

## Review
We tried leaps that were undone, with wipes, replays and liars. Four things broke, and each test failed before its mend.
- **An order ran twice.** It ran early in a leap, and the disk was lost. Once the owner's time was set back, its word on earlier boots no longer covered
  the order, and a station replayed a segment from the leap. A satellite now takes no command from an earlier era (`TestASegmentOfAnEarlierEraRunsNothingTwice`).
- **A lane stopped for as long as the leap,** if an order had run in it, while its ledger went on granting. Such a run now loses its place on board as it does
  in the ledger, though no older order may follow it (`TestALaneWorksAgainOnceALeapInWhichItRanIsUndone`, `TestALeapThatIsUndoneRunsNoLaneOutOfOrder`). A saved outcome has a new optional field.
- **A liar could still make a satellite that was ahead forget deeds,** by holding back a report and so raising another's ceiling. Records are now dropped by
  the time that most owners have surely reached (`TestADelayedReportAndALiarMakeTheSatelliteForgetNoDeed`).
- **The first owner to be heard after a leap had its orders refused as `missed`,** since the time had yet to go back. They now get no answer until it
  has (`TestTheFirstOwnerToBeHeardAfterALeapLosesNoOrder`).

The simulator's `grants_run` excused every order that was sealed before a satellite's clock was set right, even by a fault that began after the order had ended.
Outside its contact, the fault must now have been in force when the satellite gave the order up. The story `late` changed only in a comment.

Seed 710005054 then showed that such an owner still lost a contact, since nobody asked it again once the time had gone back. Now the satellite does, once
(`TestAnOwnerWhoseCommandsWerePutOffIsAskedAgainInTheSameContact`). That costs one more reply, and only after a leap.

That change was reviewed by reading, and its test fails without it. It makes no loop: commands are put off only while the time may go back, and asked for only
once it can't. It runs nothing twice, since the report names the same boot, and so changes only what the reply holds. A liar whose word makes the majority can
give it and take it back, and so have an honest owner asked again. Each turn takes two of the liar's own segments, which a station bounds, and the owner
has by then been heard. So at worst the owner loses the rest of a contact that it lost anyway before.
