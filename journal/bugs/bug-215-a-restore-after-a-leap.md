# Bug 215: a nation that was restored after a leap of its time planned other contacts than it had published

## How it showed
A reviewer asked what a restore does to [bug 200](bug-200-a-second-timetable-after-a-leap.md). Tests of the ledger showed two ways back to [bug 135](bug-135-a-restore-changes-the-timetables.md), in which partners count on contacts that are not flown.

## Cause
- A backup that was made during the leap has to be set back. That moved its planning to the present, past the hours that the lost ledger had planned meanwhile.
- A backup from after the setting back forgot its shelved timetables by the retention, before it had planned up to them.

## Fix
A restored ledger that is set back plans on from before the leap. It keeps shelved timetables for as long as the others that it must plan from.

## Tests
`TestABackupFromALeapPlansTheHoursThatItsLedgerWentBackTo` and `TestARestoredLedgerKeepsTheShelvedTimetablesThatItHasYetToReach` each fail without their part. Neither was tried with real processes.

## Cost
The ledger's version rose. A backup from before the leap knows nothing of it, so its plans differ from the leap's hours on.

## Review
Both tests fail without the fix. With real processes, a backup from a leap of 100 hours was restored 60 hours later, and none of the 584 contacts that a partner counted on was dropped. Two things broke, and are mended:
- **It planned hours from before its founding.** The wait from the charter's start to a nation's first run counts as a leap. After 300 days of that, a restored nation that was set back by an hour
  published 7,200 timetables, and was not ready meanwhile. It now starts no earlier than its first timetable (`TestARestoredLedgerThatIsSetBackPlansNoHourFromBeforeItsFounding`).
- **An overrule before the setting back undid the fix.** With one antenna a station, all 29 contacts were dropped, and now none is (`TestAnOverruledBackupFromALeapPlansTheHoursThatItsLedgerWentBackTo`).

Each test fails without its mend, and the ledger's version rose.

**Left open then** (`TestARestoredNationPlansTheContactsThatItHadPublishedAfterALeap`): a backup can't know which hours its lost ledger skipped, in a leap or in an outage of over two days.
With a backup from before the leap and one antenna a station, 31 of 32 contacts were dropped. With the reference charter's antennas none of 580 was.
Only the partners have those timetables, and no message asks for them. That was not built. Orders that lose their contacts are reported as expired.

## Second review
Each of the two new tests fails without its mend. An outage counts as a leap too, so a restored nation that is set back within a month of one still plans the hours that it had skipped.
With real processes, after an outage of 100 days, that was about 2,400 timetables, and the nation granted again within 5 s. It was left so.

## What was left
A restored nation halts, but its stations still carry partners' commands. Partners count on the lost ledger's timetables, which reach two days ahead.
So what is at stake is their orders in those two days that have no other contact. They expire, and are reported so. Partners send a restored nation only the heads of its logs, which hold no timetable.

## Tried: plans that begin afresh each week
If no plan depends on an earlier week, a nation may skip whole weeks and plan the present one from its start. Then every copy plans alike, whatever it has skipped.
That was built, with a week's last contacts cut short at its end, and it passed the test of this bug. It was not kept, because a new week doesn't know which satellites have waited longest.
In 36 hours across a week's end, a nation's longest time without a satellite rose from 102 to 137 minutes with the reference charter, and from 7.1 to 10.7 hours with scarce antennas.
`TestContactsAreSoundAndGapsAreShort` allows 2 and 9 hours, and passed only because it ends within the first week. Every Accord would have paid that each week. Three tests of the ledger failed too, on the timetables that it keeps.

## Fix for up to a month
The lost ledger no longer skips. Any nation now plans the hours that went by in an outage or a leap, if they are at most 30 days (`NextToSchedule`). One that is set back plans on from its last timetable before the new time.
It publishes no plan whose hour is over, so partners get no more than before. If the time is set back to such an hour, its plan is published then.

**Tests.** `TestARestoredNationPlansTheContactsThatItHadPublishedAfterALeap` now passes, unchanged. It fails without the fix, as do `TestAnOutageOfWeeksChangesNoPlanOfARestoredLedger`
and `TestALeapThatLastsForDaysChangesNoPlanOfARestoredLedger`, which has backups from before and from within leaps of 100 hours and of a year.

**Cost.** The ledger's version is 37. After an outage or leap of over two days, a nation is not ready until it has caught up. For 30 days, one replica with 9 stations and 240 satellites took 5 s in all.
Among 5,000 satellites a plan takes 0.15 s, which would make nearly two minutes.

**Still open** (`TestAnOutageOfOverAMonthChangesNoPlanOfARestoredLedger`): a longer step is still skipped, or a clock that is years ahead would keep a nation planning for hours.
A backup from before such a step plans other contacts once that date has come, by when it is over a month old. So does one from before a leap that long which outlasted the retention, since the lost ledger had forgotten the plans to go on from.

## Review of that fix
Its three tests fail without it, and passed 20 times. On real processes, with 240 satellites and one antenna a station, an Accord was down for 29 days, and a nation was then restored from before that.
Without the fix it dropped 868 of the 886 contacts that a partner counted on, and with it none of 903. None was dropped either if the leader was killed in the catch-up,
if the nation was cut off meanwhile, or if the backup was from before a leap that was set back. A founding five days after the charter's start changed nothing.
After a leap of ten days was set back, a partner had just the nation's contacts. Orders that were granted before or just after a long outage ended as they do without the fix.

- **The wait is longer than was reckoned.** After 29 days, orders got 503 for 4 to 12 s among 240 satellites, against under a second before. Among 5,000, on four shared cores, the nation was not ready for 260 s.
  That is 10 s for each day beyond the second, and it costs only time, so the fix stays.
- **The search of opportunities said `no_pass` throughout the catch-up.** The fix of bug 258 has since made it wait, or say 503.
- The nation's own list of passes now has those of the whole outage, with no segments. Partners' lists don't.
