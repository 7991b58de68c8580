# Bug 57: a partner could make one list panic, and another endless

## How it showed
After a partner's deed for hour 0 of satellite 0, `GET /v1/deeds` panicked. After a timetable with one contact 101 times, `GET /v1/passes` gave the same page for ever.

## Cause
The list of deeds starts a new book at each new slot, and took the zero slot for one that it already had a book for. The list of passes knows a contact by its start,
station and satellite, and nothing made those unique.

## Fix
The list of deeds starts a book for its first deed, whatever the slot. The ledger refuses a timetable that has a contact twice, as it does any other that can't be true,
and blames its nation.

## Tests
`TestAPartnersDeedCannotBreakTheListOfDeeds` and `TestAPartnersTimetableCannotMakeTheListOfPassesEndless`. Both fail without the fix.

## Cost
None that we know of. An honest timetable has no contact twice.

## Review
An honest timetable can't have a contact twice: the planner starts a satellite's next contact at least 20 minutes after its last one ends.
Both tests fail without their fix, and nothing broke.
