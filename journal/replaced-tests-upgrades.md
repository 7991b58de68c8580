# Tests that changed with upgrades

| old | new | why it is as strict |
|---|---|---|
| `TestAReplicaWithAnotherCharterOrLedgerStaysOutOfAFounding` | `TestAReplicaWithAnotherCharterStaysOutOfAFounding` | It only ever tried another charter. It now wants the 40 in the history's sentence, and not any number. A program with another ledger is stopped by `TestWhatALaterReleaseWroteIsRefused`, in a founding too. |
| two tests in `node/line_test.go` | the same | Their batches now name their version. No expectation changed. |
| one in `wire/endpoint_test.go` | the same | Its certificate states the range of versions. No expectation changed. |
| `TestAnAccordOfTheLastReleaseGoesOn` | the same | It failed once the auditor wanted `ran` in every answer, since 164d889's have no such field. The test now fills it in for those alone, from their states. The auditor still holds it against the satellites' logs. |
| the same, `TestABackupOfTheLastReleaseIsRestored` and `TestTheNextRelease` | the same | With two more cases, four Accords ran at once on four cores, and two drills broke `partners_within_10s`. The drills themselves sent orders up to 5 s late. Each Accord now waits for two cores. No limit, workload or seed changed. |
| a step of `TestAnEntryActsOnlyInItsOwnStretchOfTheLog` | the same | An `Upgrade` may now skip versions. One to a version that the program lacks stops it (`TestWhatALaterReleaseWroteIsRefused`), and one to an earlier version does nothing. |
| `TestMessagesStillMeanWhatTheLastReleaseMeant` | `TestMessagesStillMeanWhatEachReleaseMeant` | It checks every earlier release. |
