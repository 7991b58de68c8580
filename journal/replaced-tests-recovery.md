# Tests that changed with recovery

## The pair

| was | is | why it is as strict |
|---|---|---|
| `TestAReplicaRestartsWhileAnotherIsLongDead`, `TestACleanRestartAmongFiveNeedsNoAnswerFromTheDead` | the same, without the mark of bug 32 | Nothing else changed. |
| `TestAStoppedDiskIsOldAfterAWordForACopyAmongThree` (bug 193), and `...AmongFive` | the same | The word is now refused. They demand that the refusal shows a way on, that the copy stays silent, that the stopped disk gives no wrong answer, and that all serve after the heal. |
| `TestNoWordLetsAReplicaSlipPastItsTokensHolder`, `TestTheDiskThatAReplicaCrashedWithCanBeAnOldDisk`, `TestADiskThatStoppedBesideBothSiblingsIsOldAfterAWordForACopy`, `TestATokenEndsWhenItsReplicaIsHeardAtWork` | the two above | Each needed a word while a sibling was silent. That is refused whatever the disk, so they are one case. |
| `TestASpentTokenBarsNoWord`, `TestAReplicaGoesOnOnceItsTokensDeadHolderIsReplaced` | `TestAPairWithADeadMemberWaitsForItOrAnEmptyDiskInItsPlace`, `TestAPairHasPartedOnceAnOutsiderHasCaughtUp` | They showed that a token leaves a way on. These show it for the pair, and with no word. |
| `TestACopyOfACleanlyStoppedDiskIsAnOldDisk` | the same | C is dead at the stop, and not only cut from B, so that the stopped disk is a paired one. With C cut only from B, B now waits while A and C serve. The demand is unchanged. |
| `TestOperatorVouchesWhileAReplicaIsDead` | `TestWithNoPairAStartWaitsForTheDeadOrAnEmptyDiskInItsPlace` | The same faults and silence. The way on is an empty disk. |
| `TestAWordEndsWhenTheReplicaServes` | the same | The word is given for two lost disks, not for a silent replica. The demand is unchanged. |
| `TestAnOperatorRunsANationByHand` | the same | With two down, it starts one empty where it vouched. It checks the same orders. |
| the scenario `second-restart`, which failed | the same | Its second crash came 3 s after the first, which is now a stated limit, and ended with a word. It now comes after 20 s, and both survivors and an old disk follow. |
