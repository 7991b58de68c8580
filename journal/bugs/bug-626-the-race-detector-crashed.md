# 626: the race detector crashed in CI, and two tests were out of date

**Found by** the first full run of CI on this round's fixes, at `09a9c594`, which failed in these ways.

| failure | cause | fix |
|---|---|---|
| `node/feed` died of a segmentation fault under the race detector | Go 1.26 gives all timers of a bubble one race context, and two processors used it at once. `memnet.Test` guarded against that, but some 30 files called `synctest.Test` themselves. The race step also failed for the [held-back work](bug-550-four-tests-that-failed-in-ci.md), with no test named, which would fit | Every bubble goes through `platform/bubble`, as `TestEveryBubbleSurvivesTheRaceDetector` holds. That leaves a process one core, so CI deals the four longest packages to several |
| `TestAnOrderIsNotRefusedForGoodWhileItsLendersWitnessesComeBack` got `partner_unreachable` | Since the fix of [bug 567](bug-567-a-refusal-on-old-terms.md), a silent partner's reserve counts only while it is fresh. So the bystander is rightly named too, if the cut has lasted long enough. On starved cores, the last attempt could also come before the borrower's own link was back | The test was [replaced](../replaced-tests.md) |
| `TestWhateverPartnersCouldCoverIsFound` saw 4 grants in 1,200 seeds that its twin ruled out | The twin kept a reserve from any free seconds, which is [bug 571](bug-571-a-reserve-counted-loans.md). The 60 seeds of its short form never met the case | The twin keeps it from the own share. Seeds and assertions are unchanged |
| `TestAtTheAccordsSize/calm` saw 31 orders end `time_unsure` with no fault | Probably starvation, which the record can't show ([bug 60](README.md)). The drill had 11 cores, tests that compute had 11, and we loaded the rest and the disk with builds and seeds, against our own rule. Grants waited up to 5.9 s. The other four drills passed | The drills have the machine to themselves. Their limits, load and seeds are unchanged |

**A lead on the last.** Since the fix of [bug 514](bug-514-a-flush-on-board-cost-windows.md), a hail leaves out receipts that are not saved yet. Its answer may then count as the retry that such a receipt was owed. That was not shown.

## The second run
At `a0a4b715`, `TestPlantedBugsAreFound` could not plant "a partner's blackouts are ignored", since a later fix had reworded that line. The plant now names the new line, and removes the same call.
We stopped the run there. No second reader has checked this one-line change.
