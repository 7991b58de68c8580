# Bug 200: a partner kept timetables from a leap that their nation had replaced

## How it showed
A tester put a nation 100 hours ahead and set it back, while a partner was down for six hours. Days later that partner listed 9 passes that would not be flown, lacked 11 of 615, and blamed the nation for "a second timetable".

## Cause
Setting back dropped the timetables that were over 96 hours ahead, since partners turn those down. But one that reads the log late takes them. The nation planned those hours again, and differently.

## Fix
It shelves them, and publishes the same ones when those hours are planned (`shelveTimetables` in `ledger/contacts.go`).

## Tests
`TestATimetableFromALeapIsNotReplacedByAnother`. The tester's case now holds.

## Cost
Those timetables are kept until their hours are forgotten. The first was planned without the hour before it, so the two may want one antenna for some minutes. The ledger's version rose.

## Review
On real processes the tester's case held with leaps of 100 and of 80 hours, and so did two nations that leapt and were set back in turn. The test fails without the fix. A restore is in [bug 215](bug-215-a-restore-after-a-leap.md).
