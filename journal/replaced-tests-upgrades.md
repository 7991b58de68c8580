# Tests that changed with upgrades

| old | new | why it is as strict |
|---|---|---|
| `TestAReplicaWithAnotherCharterOrLedgerStaysOutOfAFounding` | `TestAReplicaWithAnotherCharterStaysOutOfAFounding` | It only ever tried another charter. It now wants the 40 in the history's sentence, and not any number. A program with another ledger is stopped by `TestWhatALaterReleaseWroteIsRefused`, in a founding too. |
| two tests in `node/line_test.go` | the same | Their batches now name their version. No expectation changed. |
| one in `wire/endpoint_test.go` | the same | Its certificate states the range of versions. No expectation changed. |
