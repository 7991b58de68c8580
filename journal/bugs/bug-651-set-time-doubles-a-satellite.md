# 651: setting the time back doubles each added satellite

**Found by** a model that tested the operator's tools, 3 runs of 3. The nation granted an order on a satellite that doesn't exist, and its ledger then opened at no start.

**Cause and fix** are those of [bug 650](bug-650-set-time-after-a-roster.md). For a ledger that has such records already, the migration to ledger 43 drops the doubles' records, and expires their orders as `no_pass`.
It can't take back what the nation has published about them. Its first version was [incomplete](bug-681-the-migration-kept-records-of-doubles.md).

**Tests.** `TestSettingTheTimeBackKeepsTheRostersAndTheFleet`, `TestALedgerThatHadASatelliteTwiceOpensAfterItsUpgrade`.
