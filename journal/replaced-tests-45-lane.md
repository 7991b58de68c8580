# Tests replaced with the streak, the keepers' log and the uplink's deal

| test | change | why it is as strict |
|---|---|---|
| `TestTheForecastHearsOfABurstOrASmallBatchButNotOfAPlan` | its orders have a range of 11 hours, and not the whole horizon | The forecast used to hear of orders with longer ranges, and then skip them. Now it doesn't hear of them, which `TestOnlyAStreakMakesOrdersWithLongRangesBorrow` checks. The rule about batches is checked as before |
| `TestAnEntryActsOnlyInItsOwnStretchOfTheLog` | it leaves the log's digest out of what an entry may change | The digest is new, and counts entries that do nothing too, since a keeper's log has them. Every other record is compared as before |
| `TestTheDealOfPiecesNeverChanges` | a new digest | The uplink's parts have changed, and no release has had `pieces` yet |
