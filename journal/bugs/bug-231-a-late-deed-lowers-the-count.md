# Bug 231: a late deed lowered partners' count of its giver's deeds

## How it showed
A tester read it in the code, and a test of the ledger showed it. A mandate on some satellites made its first deed, which stayed pending. The older mandate gave more elsewhere, and then ended.
When the first deed came, partners' count fell to its number. By the code, a borrower that was turned down then waited in vain for a deed that it had, until the lender gave again.

## Cause
A mandate's first deed starts the count afresh, so that a thief's numbers don't outlive its key. Only mandates that were still live were spared.

## Fix
Every mandate that has been live since that one's grant is spared (`Mandates.Beside`). One that had ended before can have no honest number above the new one's first.

## Tests
`TestALateDeedOfAPartialMandateDoesNotLowerTheCount` fails without the fix. `TestAThiefsNumbersDoNotCountAfterAReinstatementOnSomeSatellites` holds the other side. Neither runs a borrower.

## Cost
One pass over a nation's rulings for each of them and each satellite, once for each mandate. A thief's numbers now count until the reinstatement's first deed even if an older partial mandate
makes its first deed in between, as they already did if that had made one before.

## Review
A reviewer read the fix, and found no harm beyond its cost. The test fails without it. Nobody has shown the bug or the fix on real processes.
