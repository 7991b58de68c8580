# Bug 179: timetables that partners had turned down in a leap were never published again

## How it showed
A review read it in the code, and a tester showed it with real processes. A nation's time was 72 hours ahead for a few hours, and was set back. Its partners never learnt its contacts for five hours of the fifth day, and so could not use its stations then.

## Cause
Partners turn down a timetable that is more than 96 hours ahead when it comes. The nation dropped only those that were so far ahead at the setting, and took the rest for published.

## Fix
Setting the time back publishes the kept timetables again (`republishTimetables` in `ledger/contacts.go`). An exact repeat is no longer a fault.

## Tests
`TestPartnersGetTheTimetablesThatTheyTurnedDownInALeap` fails without it.

## Cost
Up to 97 notices at each setting back. The ledger's version rose.

## Review
The test fails without the fix. Reading found no fault. A repeat that differs from the first timetable is still a fault.
It was tried on real processes together with bug 169's second fix, whose journal has the cases. No repeat was taken for a second timetable. What the setting back dropped could still differ from what a late reader kept: see bug 200.
