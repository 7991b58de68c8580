# 626: the race detector crashed in CI, and a trial raced

**Found by** the first full run of CI on this round's fixes, at `09a9c594`, which failed in these two ways.

| failure | cause | fix |
|---|---|---|
| `node/feed` died of a segmentation fault under the race detector | Go 1.26 gives all timers of a bubble one race context, and two processors used it at once. `memnet.Test` guarded against that, but some 30 files called `synctest.Test` themselves. The race step also failed for the [held-back work](bug-550-four-tests-that-failed-in-ci.md), with no test named, which would fit | Every bubble goes through `platform/bubble`, as `TestEveryBubbleSurvivesTheRaceDetector` holds. That leaves a process one core, so CI deals the four longest packages to several |
| `TestAnOrderIsNotRefusedForGoodWhileItsLendersWitnessesComeBack` got `partner_unreachable` | Since the fix of [bug 567](bug-567-a-refusal-on-old-terms.md), a silent partner's reserve counts only while it is fresh. So the bystander is rightly named too, if the cut has lasted long enough. On starved cores, the last attempt could also come before the borrower's own link was back | The test was [replaced](../replaced-tests.md) |
