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

## The copy and the new life

| was | is | why it is as strict |
|---|---|---|
| `TestASavedOrderOutlivesARollbackOfAllDisksDuringACut` (bug 71) | the same, passing | **It now waits until the status says that the copy is up to date,** since no grant waits for that. It also demands the halt, and the order itself. |
| `TestASatelliteLeavesSafeModeThoughItNeedsARestoredNation` (bug 5) | the same, passing | The nation first gets its new life. The wait until then is a stated limit, which `TestARestoredLedgerDoesNothingUntilItsNewLife` holds. |
| `TestAnOutageOfOverAMonthChangesNoPlanOfARestoredLedger` (bug 215) | the same, passing | The ledger is given its copy, as a leader does before it plans. |
| `TestARestoredNationDoesNotGrantWhatItGaveAway` | the same | The lost order may now come back from the copy, as `unknown`. The refused overruling is gone. |
| `TestARestoredNationDoesNotShowACancelledOrderAsStanding` | the same | It may now be shown as cancelled, which is the truth, and comes from the copy. |
| the checks `no_record`, `true_endings` and `old_ledger_halts` | the same | Only for a nation that has asked for a new life, they allow what `docs/recovery.md` says: a queued order ends `no_record`, an open one `superseded`, and the new mandate grants. |
| `TestTheFormerHoldersCommandIsStale` | the same | The nation's stations lose their disks too, or it would halt before it sent the stale command. |
| `TestAnOrderEndsThoughItsSatelliteIsNeverHeardAgain` | the same | The halted ledger is told that its copy has been read, as its leader does within seconds. Until then it gives no lane number. |

## The end of `vouch` and `overrule`

| was | is | why it is as strict |
|---|---|---|
| `TestAWordCountsForOneStart`, `TestAWordIsNotKeptForLater`, `TestAWordEndsWhenTheReplicaServes`, `TestAWrongWordLosesNoOrder` (bug 71), `TestProofOfALossOutranksAnAdministratorsWord` | deleted | There is no word. |
| `TestAnUntouchedRestoredDiskDoesNotHideLostDisks` (bug 71) | `TestANationComesBackFromItsCopyAlone` | Raft alone can't tell such a disk from a first start. The node can, so the test has an untouched founded disk beside two empty ones, and demands every order. |
| `TestAStoppedDiskIsOldAfterAWordForACopyAmongThree`, `...AmongFive` | `TestACopyOfAStoppedDiskSavesNothingBehindItsBackAmongThree`, `...AmongFive` | The same faults, with no word to refuse. |
| `TestNobodyHasVouchedForTheDiskThatReplacesADamagedOne`, `TestFoundingAndVouchingDoNotCountForAReplacedDiskAtALaterStart`, `TestFoundingAndVouchingAreRefusedBesideADiskThatWasSetAside` | `TestTheDiskThatReplacesADamagedOneIsNotTrusted`, `TestFoundingDoesNotCount...`, `TestFoundingIsRefused...` | Only the word is left out. |
| `TestLosingMostDisksNeedsAnOperator`, `TestHistoriesThatRunSideBySideDoNotMix` | the same | The first restores from the disk that is left. The second starts Raft by hand. |
| `TestAWrongOverrulingGrantsNoQuotaTwice` (bug 71) | `TestANewLifeGrantsNoQuotaThatItHadGivenAway` | The same gift and orders, and it demands that another hour is granted. |
| `TestAnAdministratorCanOverruleAHalt`, `TestARestoredLedgerDoesNothingUntilAnAdministratorSaysThatItIsWhole`, `TestABackupFromDuringAThiefsHaltCanBeVouchedFor`, `TestAnOverrulingAppliesTheRulingsThatCameDuringTheHalt`, `TestAnOverruleDoesNotCutTheReplanningShort`, `TestAnOverruledBackupFromALeapPlans...` | `TestAHaltedNationGoesOnAsANewLife` (now long), `...UntilItsNewLife`, `...HaltGetsANewLife`, `TestANewLifeApplies...`, `TestANewLifeDoesNotCut...`, `TestANewLifeFromALeapPlans...` | A new life takes the word's place. An open order now expires, on its satellite's word. |
| `TestAReceiptForAnOrderThatTheBackupNeverSealedIsProofOfALoss` | `TestAReceiptEndsAnOrderThatTheBackupNeverSealed` | The order must still be `executed`. A new life assumes the loss, so it must not halt. |
| `TestARestoredWitnessTestifiesOnlyOnceItIsVouchedFor` | `TestARestoredWitnessClearsNoNearHourEvenInItsNewLife` | Its record may lack a deed, so it clears no hour that its former life could reach. |
| `TestAnOverruledNationGrantsNothingThatASatelliteWouldDrop`, `TestAQueuedOrderWaitsForABootThatWouldNotDropIt`, `TestAHaltedNationCanSetATimeThatIsRight` | `TestALedgerThatHasLostASettingOfItsTimeHalts` | They needed a nation that goes on under the mandate whose era it has lost, and their rule is deleted. That test now rolls back, halts, begins a new life, and runs an order. |
| `TestAHaltedNationCastsNoVote`, `TestARestoredLedgerNarrowsNoLeeway`, `TestAnOrderFromALeapClosesNoLaneThoughTheTimeWasSetBackInAHalt`, `TestEachPartnerHasOneSayOnWhatCameBeforeANewKey`, `TestALateReportOfAFormerBootsEraStopsNoOrder` | the same | A new life takes the word's place. |
| `TestVersionsDoNotGoBackWithTheDisks`, `TestAnOldCopyTakesTheEraOfALaterBoot`, `TestANationThatLostEntriesOfOneLogAddsNothingToTheOther`, `TestAHaltedNationSignsNothingEvenForAPartnerThatKnowsNoBetter`, the story `halting` | the same | The overruling is left out. The first commits a tick where it sent an order. |
| `TestAForkIsBlamedOnItsOwnerAfterARelayBroughtTheFirstHistory` | the same | The owner is made to sign its fork in another way. |
| `TestARestoreBringsNoRevokedTokenBack` | the same | It ends with a lone nation's new life and the token's refusal, and no longer with a grant, which would need a pass. |
| `TestANewKeyEndsWhatAThiefOfTheCharterKeyBegan` | the same, and `TestANationIsAWitnessUnderItsNewKey` | A new life ends the halt, so the clock runs and the open order expires. A new life is no witness, so that part has a test of its own. |

`TestARestoredNationDoesNotBelieveARefusalThatALaterBootMayHaveUndone` demanded `no_record`, and now demands that the order stays open ([bug 281](bugs/bug-281-superseded-during-a-halt.md)). Either way the refusal is not believed.
