# Bug 303: a lender that is rolled back past a delivered loan grants its seconds again

**It is fixed.** It was found by reading, and has not been seen on real processes.

## Cause
A borrower gets its deed by [direct delivery](../direct-delivery.md), before any partner has it from the lender's log. The debit moves the head of the lender's copy on, but that goes out only twice a second.
If all the lender's disks go back to before the debit in that time, nobody holds a head that the ledger lacks, so it doesn't halt.

The borrower's log does say that the deed has arrived. The lender notes that, and does nothing with it: `Lacking` asks only for own deeds that are pending, and `takeFetched` passes over an own deed that the book lacks.
So a trace is within reach, unlike in the limit that [bug 284](bug-284-two-branches.md) left.

## The fix
`ledger/traces.go` has one rule: a countersigned deed that bears the nation's signature, under a mandate that still stands, halts a ledger that lacks it. Two ways bring such a deed.

- **At a start,** each partner adds the newest deed that it has of the nation's to the heads that it shows. Numbers rise, so if any of that partner's was lost, the newest was.
  It shows one for each mandate, or a thief's or a former life's high number would hide the rest. This costs no further call, and comes before any grant.
- **Later,** when a receiver's log says that a deed has arrived which the book lacks, the leader fetches it. This alone was the review's first proposal. It leaves 2 to 3 s after each start, which is just when desks send their backlog.

A liar's word costs a call every 5 s, to that liar. We did not stop granting in the slot while the fetch is out, since a liar could then close any slot.

The node also dropped every fetched deed whose id its book had, and so its own pending ones. A lender that had used the lost number again would never have seen the rival.

## What remains
- A borrower that is out of reach at the start. That is [the limit of bug 284](bug-284-two-branches.md#the-limit).
- A promise whose plea reached too few witnesses. The borrower's ledger keeps no signature of it. Its order never goes up.
- A deed whose mandate has ended meanwhile, which can't be told from a thief's.

## Tests
`TestALenderThatIsRolledBackGrantsNoSecondsThatItsBorrowerSaysItHas` was expected to fail, and now passes unchanged. `traces_test.go` in `ledger` has the liar, the new life and the reused number. That in `node` has both ways on real replicas, in virtual time.

## How the rest was fixed
All of the above assumed that no answer may wait for a station. [Now each does](bug-502-the-last-second.md), and `TestALenderThatGoesBackPastItsLastLoanHaltsEvenInACut` passes.
