# Tests that changed with the desk's features

None was deleted or loosened. These had to follow a change of the product.

| test | change | why it is as strict |
|---|---|---|
| `bench/promises/changes.go`, `bench/bugs/lib/desk_load.py` | Their replacements say `inherit: false` | They drew whole requests, and compare each order with what was sent. The ledger gets just what it got before. They don't cover inheriting, which `TestAReplacementInheritsWhatItDoesNotName` does, without faults |
| `tour/bulk.txtar`, `TestALedgerThatMayLackOrdersStillExportsListsAndCancels` | A cancellation by a filter has `--yes`, and a row's id has its new form | The same orders must be cancelled or refused |
| `TestASpreadsheetIsOrderedFoundExportedAndCancelled`, `TestCancellingManyRepeatsUnderOneWriteID` | One more press answers the question | The same outcomes |
| `TestATimeoutBoundsEachStepOfALongCommandAndNotTheWhole` | It calls `submitFile`, in place of the two functions that were merged into it | The same assertions |
| `FuzzRequest` and others that call `parseRequest` | That is now a helper of the tests | It calls the same two functions as the server |
| `docs/desk.md`, which `TestTheDesksDay` plays | More steps. The refusal's line about urgency became its two ways out. The sheet's rows both end in `-1`, and its cancellation shows one row and the count | `TestEachWayOutFromBehindALaneGetsAWindow` follows each way, and checks its time |
