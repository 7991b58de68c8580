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

**Still open** (`TestARestoredNationPlansTheContactsThatItHadPublishedAfterALeap`): a backup can't know which hours its lost ledger skipped, in a leap or in an outage of over two days.
With a backup from before the leap and one antenna a station, 31 of 32 contacts were dropped. With the reference charter's antennas none of 580 was.
Only the partners have those timetables, and no message asks for them. That was not built. Orders that lose their contacts are reported as expired.

## Second review
Each of the two new tests fails without its mend. An outage counts as a leap too, so a restored nation that is set back within a month of one still plans the hours that it had skipped.
With real processes, after an outage of 100 days, that was about 2,400 timetables, and the nation granted again within 5 s. It was left so.
