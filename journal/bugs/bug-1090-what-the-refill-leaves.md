# Bugs 1090 to 1093: a late keeper, and what the refill of a station leaves

A model that tested the fixes of [bugs 1020 to 1023](bug-1020-what-a-station-keeps.md) found them on real processes. Each showed in 2 runs of 2 or more, and its control held. Their scripts are in `bench/bugs`.

**1090.** A nation loses its replicas' and stations' disks, and begins a new life while the one keeper that still has its copy is down. That keeper returns nine days later.
It then counts as read, but an order that only it holds still gets 409 `unknown`. If it returns after two days, the order is read back.
`isOurs` (`offsite/read.go`) skips a piece whose head `chain.Log.Reached` accepts. That accepts any position which the log has dropped, since it has no hash to compare.
So a former life's pieces are skipped a week after the new life's log has passed their positions. By the code, the same holds for a key that is found that late.

**1091.** The stations' disks are replaced one at a time, nine days after a blackout was lifted, and the replicas' are lost later. In the new life a copy of that lift, with its write id, lifts a later blackout.
`planRecopyOfAll` (`ledger/recopy.go`) sends only orders again, and not the ids of other writes. Bug 988 lists that loss only for a retention of over 37 days. Like that of 1021, the script also empties the partners' keepers.

**1092.** A nation recovers from its copy, its stations' disks are replaced one at a time, and it recovers again. Open orders from before the first recovery then get 409 `unknown`, though they may run. Ledger 43 does the same.
`copier.flush` (`ledger/copy.go`) leaves a sealed order out of the log of changes, even if `takeOrder` has just read it and that log has never had it. So no keeper gets it until it ends, or the daily copy of open orders comes.
`beginLife` plans no such copy. In the script the partners' keepers are down as the orders are granted.

**1093.** A station was down for 45 days, and its clock later leapt 31 days ahead. It drops 6 of 24 files that are under 12 days old, though one leap is said to cost nothing.
`youngFiles` (`spool/spool.go`) doubts only the longest gap of all, even if that lies before the files in question. Files with chosen dates stand in for the station's life.

## Fixes

| bug | fix | test |
|---|---|---|
| 1090 | A former life's piece is passed over only if the log still has its hash. | `TestAKeeperIsReadThoughTheNewLifeHasDroppedTheStartOfItsLog` |
| 1091 | Whatever sends the ended orders again now sends the ids of writes too. That also mends that part of bug 988. | `TestAnEmptiedStationGetsOrdersThatTheLogOfChangesHasDropped` |
| 1092 | A life copies its open orders again when it begins, and whenever it reads one late. | `TestANewLifeCopiesTheSealedOrdersThatItHasRead` |
| 1093 | The longest gap since each file is the one in doubt. | `TestOnlyOldRecordsMakeRoom` |

Each failed without its fix, and the scripts hold.
