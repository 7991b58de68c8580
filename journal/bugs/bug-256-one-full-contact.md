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

## Review
The tester's case fails with the old program and passes with the new, as real processes. By reading: the parts follow from the ledger's state alone,
there is at most one for each contact, searching them about doubles the effort at worst and is counted, and a short placement always has a shortfall.

The waste is real where hardly any proof fits. With a share of 1 in 101 and an uplink of 1,200 bit/s, one order took 25 deeds and 2.4 s, and was granted, where it had been refused.
At 400 bit/s no deed fits any contact. An order with a day's range then took 80 to 184 deeds and 12 to 15 s of 503s before its `no_pass`.
One with no deadline took 330 deeds, and was granted in the first hour without a timetable. A lender's own order was still granted at once.

Two things stay open. A mend was built for each, and left out:
- **A grant beyond the timetables counts on a contact with room, though there may never be one** (`TestNoOrderIsGrantedOnDeedsThatNoContactCouldCarry`). That was always so, but this fix leads more orders there.
  The mend tried such a window on the last known contact, once a proof had failed, and the test passed. But by the code, it does nothing for a range that begins there,
  and a partner that published a tiny last contact could have sound orders refused.
- **Nothing is borrowed between a contact and a gift that can't be proved** (`TestAGiftThatCannotBeProvedKeepsNoOrderFromBorrowingBeforeIt`). Before this fix that was done, if the range went on after the gift.
  The mend let a part run up to the gift. It then borrowed for a contact that was all but full, and refused `no_time` for `no_pass`: all five cases of this bug's test failed.

## Since then
What was left open here is fixed: see [a no says only what is known](../a-no-says-what-is-known.md).
