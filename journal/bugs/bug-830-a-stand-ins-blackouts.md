# Bugs 830, 831, 885 and 886: what a stand-in leaves behind

A model that tested the fixes of blackouts found 830 and 831 on real processes, each in 2 runs of 2, and 886 by reading. Bug 885 was the recorded cost of [bug 771](bug-771-a-reinstatement-swaps-blackouts.md)'s fix. Only 886 is in a release.

| bug | how it showed, and why | fix | test |
|---|---|---|---|
| 830 | A former stand-in lifted a blackout of ledger 42 that no longer counted. Partners then refused orders for good, awaiting the satellite's word on a list that it never reports. | Only the lifts of a list that counts are awaited. | `TestLiftingADeadBlackoutOfLedger42ClosesNothing` |
| 831 | An order ran in a stand-in's blackout after a reinstatement. The last release had stored the list without its `Lasting` mark. | A satellite takes the mark from a repeat, and a stand-in repeats its list at a ruling. A pilot marks its lists of ledger 42 once it has upgraded. Joined branches keep the mark, which has no test. | `TestAStandInsBlackoutOutlastsUpgradesAndAReinstatement` |
| 885 | Once a pilot had been revoked, the next nation could close its satellite at any later time, by marking a false list. | The reinstated pilot publishes a handover: the seconds that each stand-in had closed. A former stand-in's list counts only within those, on the ground and on board. The pilot narrows it as they are lifted. | `TestAFormerStandInAddsNoBlackout`, `TestAFormerStandInBringsBackNoBlackoutThatItHasLifted`, `TestAPilotAwaitsACutOffStandInAndThenGoesByTheSatellite` |
| 886 | A pilot that had once forced elements, and had missed its stand-in's, brought its old ones back everywhere with its daily repeat. | A correction names the pilot's term, and overrules nothing after a revocation. Those of ledger 42 name none, and still do. | `TestForcedElementsFromBeforeARevocationReplaceNoStandIns` |

**Cost.** A stand-in's term ends with the handover, and not with the ruling. That is a minute later, or a day if the pilot has no current news of it, since an honest stand-in that is cut off looks like a liar that hides.
What it closes until then stands, until it lifts that or is revoked. A blackout that has reached neither the pilot nor the satellite's reports within that day stops counting. A pilot of ledger 42 makes no handover until it upgrades.

**Not taken.**
- To have each ledger and satellite freeze the list as it hears the ruling needs no mark. But one that hears the ruling first, as after a cut or a lost disk, would drop a true blackout.
- To put the blackouts into the motion would be exact. But ledger 42 and its satellites take a vote with an unknown field for padded.

**A wrong first try.** The handover gave the pilot's list a new version, so partners awaited another contact for a lift that was already on board. They now await only the version that lifted.
