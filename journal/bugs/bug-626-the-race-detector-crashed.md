# 626: the race detector crashed in CI, and two tests were out of date

**Found by** the first full run of CI on this round's fixes, at `09a9c594`, which failed in these ways.

| failure | cause | fix |
|---|---|---|
| `node/feed` died of a segmentation fault under the race detector | Go 1.26 gives all timers of a bubble one race context, and two processors used it at once. `memnet.Test` guarded against that, but some 30 files called `synctest.Test` themselves. The race step also failed for the [held-back work](bug-550-four-tests-that-failed-in-ci.md), with no test named, which would fit | Every bubble goes through `platform/bubble`, as `TestEveryBubbleSurvivesTheRaceDetector` holds. That leaves a process one core, so CI deals the four longest packages to several |
| `TestAnOrderIsNotRefusedForGoodWhileItsLendersWitnessesComeBack` got `partner_unreachable` | Since the fix of [bug 567](bug-567-a-refusal-on-old-terms.md), a silent partner's reserve counts only while it is fresh. So the bystander is rightly named too, if the cut has lasted long enough. On starved cores, the last attempt could also come before the borrower's own link was back | The test was [replaced](../replaced-tests.md) |
| `TestWhateverPartnersCouldCoverIsFound` saw 4 grants in 1,200 seeds that its twin ruled out | The twin kept a reserve from any free seconds, which is [bug 571](bug-571-a-reserve-counted-loans.md). The 60 seeds of its short form never met the case | The twin keeps it from the own share. Seeds and assertions are unchanged |
