# Bugs 810 to 814: what the fixes of blackouts and safe mode broke, or left

A model that tried to break those fixes found them on real processes, each in 3 runs of 3.

| bug | how it showed, and why | fix | test |
|---|---|---|---|
| 810 | An upgrade revived a former stand-in's blackout, and ten granted orders expired. Ledger 42 kept such a list and ignored it, and bug 771's fix counted it. | A list outlasts the reinstatement only if its author marked it so, which ledger 43 does. | `TestAStandInsBlackoutOfLedger42EndsWithTheReinstatement` |
| 811 | After an upgrade, a satellite's report of a lifted blackout spoiled 20 orders. Ledger 42 neither published nor kept a list's version, so since bug 510's fix any report seemed newer. | No report outranks a list with no version. It still bars new grants. | `TestNoReportSpoilsAnOrderForABlackoutThatLedger42HeardLifted` |
| 812 | A cut-off nation refused orders in a blackout that the satellite had reported lifted. `blackoutsOf` added the newer list on board to the log's. | What a later list on board lacks is neither listed nor heeded. | `TestACutOffNationTakesTheSatellitesWordForALift` |
| 813 | A second restart in safe mode had ten queued orders granted, and all were missed. A boot's first reports say nothing of safe mode, and `noteSafeMode` took that for its end. | Only a report from a later contact than the one in which the new boot heard the nation ends a known safe mode. | `TestASecondRestartEndsNoKnownSafeMode`, `TestASecondRestartThatPartnersAnswerEndsAKnownSafeMode` |

No release has the first two. Their cost is that lists which ledger 42 made keep bugs 771 and 520.

The fix of 813 can refuse or queue orders for one contact longer than the satellite waits. Commit 07dbc7e0 avoided that with a new field in the report, which would have changed the protocol.

## Open
Ledger 42 does no better in these. No fix has been tried, and each test is expected to fail.

| bug | cause | test |
|---|---|---|
| 814 | `mayBeReplaced` takes any owner's line to show that the listed address leads here. A partner of ledger 42 keeps its line from before the move. | `TestAStationThatIsMovedFliesForNoLineFromBefore` |
