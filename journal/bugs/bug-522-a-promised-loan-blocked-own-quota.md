# Bug 522: an order that awaited a loan blocked the nation's own quota

A model that tested as a desk found it on real processes, in 2 runs of 2. An order was granted on promised storage, and its nation was cut off before the deed came.
With 716 s and 49,600 J free in that hour, an order for 4 s, 800 J and no storage was refused.

**Cause.** The hour's free storage was -1,000 MB, and the ledger compared that with the order's 0.

**Fix.** `freeBudget` is never negative. The same sum was in the choice of a refusal's reason, and in a grant's backing, which would have claimed credit that no deed could prove yet. Both now leave out what is overdrawn.
It costs nothing. Such an order still shows `borrowed`, like any in an hour whose orders together exceed the share.

`TestAnOrderThatAwaitsALoanDoesNotBlockTheNationsOwnQuota` fails without the fix. It also sees the order run, whether or not the deed comes.
The overdraft itself is [bug 584](bug-584-a-grant-on-a-promise.md).
