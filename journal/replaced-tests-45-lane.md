# Tests replaced with the streak, the keepers' log and the uplink's deal

| test | change | why it is as strict |
|---|---|---|
| `TestTheForecastHearsOfABurstOrASmallBatchButNotOfAPlan` | its orders have a range of 11 hours, and not the whole horizon | The forecast used to hear of orders with longer ranges, and then skip them. Now it doesn't hear of them, which `TestOnlyAStreakMakesOrdersWithLongRangesBorrow` checks. The rule about batches is checked as before |
| `TestAnEntryActsOnlyInItsOwnStretchOfTheLog` | it leaves the log's digest out of what an entry may change | The digest is new, and counts entries that do nothing too, since a keeper's log has them. Every other record is compared as before |
| `TestTheDealOfPiecesNeverChanges` | a new digest | The uplink's parts have changed, and no release has had `pieces` yet |
| `TestBothOrdersUnderOneSerialAreFoundWhenTheLastStationReturns` | one station is killed and another's disk saved before the replica's disk is, not after | The story needs those two to hold nothing that the old replica lacks. A new nation publishes a timetable every 250 ms, so a slow set-up gave them one, and the replica rightly halted. With a second's pause there the old order fails in the same way, and the new passes 20 times of 20. Every assertion is as before |
