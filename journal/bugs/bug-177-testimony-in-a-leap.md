# Bug 177: a testimony that was heard in a leap barred the nation's own hours

## How it showed
A review read it in the code, and a tester showed it with real processes. A nation was reinstated while its time was 12 hours ahead. After `boreal set-time`, it refused `uncleared` every order for an hour of which it had itself given a joule.

## Cause
A testimony bars the hours in which it names a deed that is not in the nation's book. The book had dropped those hours as past, and only a witness's first word counts.

## Fix
Setting the time back strikes the nation's own published deeds from the testimonies (`acquitAgain` in `ledger/testimony.go`).

## Tests
`TestTestimonyThatIsHeardInALeapBarsNoHourForTheNationsOwnDeed` fails without it.

## Cost
One walk over the book when the time is set back. The ledger's version rose.

## Review
The test fails without the fix. Reading found no fault. It strikes only deeds that the nation itself has published. The review ran no real processes.
