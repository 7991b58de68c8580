# Bug 256: one full contact kept a nation from borrowing for the rest of an order's range

## How it showed
A tester filled one contact with small orders. An order that had to borrow, and whose range began after that contact and went on for a day,
was refused `no_time` or `no_energy`, though the partners were idle. With a narrower range it was granted.

## Cause
The search for a window passed over free quota whose last contact had no room, but named the whole range as its shortfall.
A round of asks knows nothing of contacts. It booked the window that the nation already had, and so found nothing to ask for.

## Fix
The search notes the parts of the range that it passed for want of quota, before and after such windows, and only those are shortfalls.
An order that has such a part is short, even if its range ends on a full contact. A proof that is too large counts as a full contact does.
The borrowing ends, since the next search passes over a loan that was of no use.

## Tests
`TestAFullContactKeepsNoOrderFromBorrowingElsewhereInItsRange` fails without the fix. The tester's case now passes.

## Cost
The ledger's version rises. An order may still borrow once for a contact that is full. One whose proofs fit no contact may borrow
for each in its range before it has its answer.
