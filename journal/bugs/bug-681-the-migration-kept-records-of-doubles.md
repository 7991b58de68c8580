# 681: the first migration for bug 651 left deeds, blackouts and ended orders

**Found by** a model that tried to break that fix before its release, 2 runs of 2 in each of three ways. A deed on a double killed every replica at the upgrade, a blackout did at midnight, and an order broke the list of orders.

**Cause.** We had dropped only what `Load` indexes, and tested only that the ledger loads.

**Fix.** Deeds, blackouts and waiting orders go too, and an ended order on a double is shown without a forecast. The frozen rules also get past a double's deed. It costs nothing.

**Test.** `TestALedgerThatHadASatelliteTwiceOpensAfterItsUpgrade`. Only `bench/bugs/681-*` has the list and the frozen rules.
