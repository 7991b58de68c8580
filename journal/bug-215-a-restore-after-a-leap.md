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
The ledger's version rose. A backup from before the leap knows nothing of it, so its plans differ from the leap's hours on. As after a long outage in bug 135, the nation is then a partner that doesn't keep its contacts.
