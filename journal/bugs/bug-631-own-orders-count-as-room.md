# Bug 631: a busy lender kept no floor

A model that tested the core found it on real processes. The floor counted the lender's own orders as room. So one that had used 30% of its share lent all the rest, and had nothing for new orders in a cut.

**Fix.** `holdingOf` works out once what a nation has free of its own share, and what it holds besides. The count, the check of a loan and the quote all use that.
The fleet's count used to be saved for two minutes, and corrected for each deed, lane and contact. Orders would have needed one more correction, so the saved count is gone. Each slot's count is now cached beside its free seconds, and dropped with them.
The auditor's model of the floor, and its twin, subtract claims too.

**Cost.** A nation that has used three quarters of an hour across the fleet (half, beyond six hours) lends no more of it. Each loan sums the fleet's cached counts.
With the fixes of bugs 565 and 569, fill in `bench/lending` fell by at most 0.2 points on `smoke:1`, `crisis:1`, `random:3`, `random:7` and `region:1`, and deeds rose by at most 0.5%.

**Tests.** `TestALenderKeepsItsFloorBesideItsOwnOrders`, and `TestTheFloorsCachedCountsFollowOrdersCancellationsAndLoans`, which compares a ledger with one that has just started.
