# Bug 842: a nation that has lent part of an hour keeps a third nation's idle loan as its reserve

A model that checked a record of requests against the promises found it on real processes: `bench/bugs/842-reserve-keeps-loan-after-loan/run`.
That lender got a final `no_energy` for its own share.

The reserve allowed for gifts made, but not for loans that were out.
It now goes by `Book.Position`, as the floor does. By itself that would drain the reserve, since a deed draws on the share first.
So a loan that would dip into the reserve is funded from what partners have brought: `TestLendingALoanOnLeavesTheReserveWhole`.

Test: `TestAReserveKeepsNoLoanInPlaceOfWhatIsLent`.
