# Bug 571: a reserve held back a loan, and let the nation's own share go

A model that tested quota found it on real processes. With a reserve of 100%, a nation refused a lender its own idle seconds, and lent seconds of its share instead.

The reserve was an amount of whatever was free, and three places each worked it out. `Ledger.Unreserved` now takes it only from the share that the nation still owns, for lender, borrower and ledger alike.

The seeded test then found a second case: a nation whose gifts had taken it below its reserve kept loans to make that up. It now gives them back.
The cost is that borrowed seconds no longer free reserved ones for lending. Tests: `TestAReserveKeepsTheOwnShareAndNoLoan`, `TestOnceAllIsQuietLoansAreHomeAndGiftsHaveStayed`.
