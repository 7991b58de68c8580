# Bug 512: a lender's uncleared hour is called a lack of time (open)

A model that [tested earmarks](../breaking-earmarks.md) saw it 11 times on real processes. After a lender's new life, partners got a final `no_time` for seconds that nobody had granted.

**Cause.** A witness's testimony names the hours in which it signed a deed that the ledger lacks, and not what the deed gave. So a lost deed of 1 J bars the lender's whole share of that hour and satellite, for good.
Its own desks are told `uncleared`. A borrower's are told only that nobody would lend.

**No fix has been tried.** The lender's answer could name the reason. To free the quota, the new life would have to put the deeds that it lost into its book. It now [fetches them](bug-513-an-incomplete-list.md), but only to list them. One that was countersigned and never delivered can't be fetched.

**Test.** `TestALendersUnclearedHourIsNotCalledALackOfTime` is expected to fail. Its lender is reinstated, which clears hours by the same testimony as a new life. Without the lost deed, the order is granted.
