# Bug 568: a gift was sent back to repay a loan

A model that tested quota found it on real processes. After any earlier loan in the slot, an administrator's gift went back within seconds.

Returns paid from all that deeds had brought, and a loan that orders had used stayed owed. Seconds were owed for good once any loan had brought them.

`escrow/debts.go` now works out what a nation owns, owes and may repay. Returns, top-ups and the reserve go by that, and the ledger cuts a return to it.
A second is owed to its owner, which a gift changes. Orders are taken to use budget in the order in which it came, and a gift that they have not reached repays nothing.
To subtract every gift would have kept a loan away for good, if it came after a gift that orders had used.

It has no cost that we know of. Tests: `TestAGiftDoesNotRepayALoanThatOrdersHaveUsed`, `TestOnceAllIsQuietLoansAreHomeAndGiftsHaveStayed`.
