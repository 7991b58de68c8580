# Bug 584: an order was granted on a loan that was only promised

A model that judged a drill by the brief found 1 such order in 76,637. It was answered 201, 15 ms into a cut, and expired `loan_unconfirmed`.
The brief says that a partitioned owner's orders beyond its quota are refused or queued, never granted.

**Cause.** [Earmarks](../earmarks.md) saved half a round trip by granting before the lender's deed counted. A cut in that time kept the deed away, and the order couldn't go up without it.
With a lying lender such an order could also overlap another nation's.

**Fix.** Granting on promises is deleted, from the ledger and from the controller. Witnesses begin no earmark and say yes to none, so a borrower of the last release waits for its deeds too, as it always did with too few yeses.
`spec/loans.pml` is the model. What ledger 42 left is wound up by its own rules: an order that awaits a deed is sealed when that comes or else expires, and an earmark stands until its holder's word ends it.
To drop those at the upgrade would have been shorter, but a lying lender could then give away what an open order was granted.

Words used to flow with every loan, and so repaired a witness that had gone back to an older disk. Now a leader sends one to each witness in its term, and another whenever that witness has been down.

**Cost.** An order that waits for a loan waits half a round trip more: 126 ms for 85, in virtual time with round trips of 80 ms. Each loan saves two calls to each witness, and their commits.

**Tests.** `TestNoOrderIsGrantedOnQuotaThatACutCanStillKeepAway`, `TestNoLenderIsTakenAtItsWord` and `TestACutRightAfterABorrowedGrantFindsItsDeedInTheBook`.
The auditor, the simulator and the outside check now take any order that awaits a loan for a violation, and no earmark excuses a late deed.
