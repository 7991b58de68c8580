# Tests that were replaced since `5803657b`

These changed with the stations' quorum, the end of grants on a promise, and the fixes beside them. A second model, which wrote none of those changes, checked each
against the diff of every test, story and model, the auditor, the simulator, the bugs' scripts, the check of promises and `.ci/run`.
It ran the auditor's tests and the simulator, and no trial, drill, script or outside scenario. It didn't judge wholly new tests. Nobody else has checked its own mends.

## Weaker without need, and mended
| test or check | what it had lost | now |
|---|---|---|
| The host's stalls, in the auditor | Each stall began every deadline anew. A quarter of a second in every eight hid 18 planted violations, and one stall hid a gap in a mirror that was 90 s old | Stalls are a pause only where they come to a second in ten, and none reopens a partner's deadline. `TestAStallOfTheHostExplainsOnlyLateness` has both cases |
| The auditor's excuse for `safe_mode` | It had no end. A satellite that stayed in safe mode for good used to break `grants_run`, and now its refusals passed | It ends with the nation's first contact after every nation has had two undisturbed ones. "A safe mode that never ends" is planted, and 840 new seeds pass |
| `TestAReturnArrivesAfterLinksThatFailedOneWay` | Bug 627's seed was deleted with its mark | It is back, and passes. The seed may play another run now, so `TestNoThirdNationCanHoldUpADeed` is the proof |

## Weaker, and left so
| test or check | what it has lost, and why |
|---|---|
| The host's stalls | **A new excuse, added after drills failed.** A third of the machine's time withheld is a slowdown, and counts as a pause of everyone, with 3 s after it. A run that was stalled throughout passed with no deadline judged. After this verdict, its author made stalls that cover half of a run excuse nothing; no second model checked that. Within a shorter stall, orders may still go unanswered or expire, and the report then says `stalled`. Lost, doubled and overlapping orders are still caught, and a run with no stolen time is judged as before |
| `safe_mode` refusals of own quota | **A new excuse.** It replaces a grant that was excused as `missed`, so the answer is truer. It has no end in `bench/promises`, nor in the auditor after a vote or a lost ledger, or on a shared Accord. One truly named satellite covers the others |
| Retryable `blackout`, `station_outage` and `revoked` | The old checks demanded the final refusals of bugs 510 and 772. Named partners are judged. **A satellite that a `blackout` names is not.** The simulator knows at once who is behind, which a node doesn't |
| `TestAStationThatIsDownForSecondsCausesNoFinalRefusal` | Three stations for one. The near order is as strict. **The far ones show little,** since live stations serve them. A nation whose only station is down now grants nothing: that is bug 502's cost |
| `TestAStationThatCameBackWhileTheNationWasAwayCausesNoRefusal/paused` | **It lost its dead own station,** for the same reason. The partner's station, the pause and the assertions are the same |
| `TestANationThatIsDownRelistsAReplicaWhoseKeyIsLost` | **The station is up for the writes and the last read.** The relisting and the catching up still happen without it |
| `TestARestoreFromAFolderHasTheOrdersInItsLog` | **An order that is only set aside counts as kept.** Applying it at once was bug 680. Only a ledger's test, `TestALifeThatCannotReadTheWholeCopyTakesTheLastOrdersOfItsFolder`, shows that it comes back |
| `TestANationIsFoundedThoughAStationIsDead` | It demanded bug 805. In `TestAFoundingNeedsEachStationOnlyOnce` **the dead station has answered once,** and the assertions are the same. A model that didn't write it compared the two |
| The bounds on a loan's time | **One and a half round trips for one:** bug 584's cost. Beside the renamed tests below, that holds in `TestAnAskDoesNotWaitForItsOrdersCommit` and three more of the controller's |
| Earmarks and awaiting orders that ledger 42 leaves | Tests write them to the store, and **no simulated run has any,** so no random fault meets them. Five planted bugs became one. One was in deleted code. Direct tests were seen to fail with three others, and with a coarser form of the last |
| `TestAnOwnStationThatIsBrieflySilentCountsOnlyForContactsHoursOff` | It demanded bug 537. In `TestAnOrderThatIsQueuedWhileAnOwnStationRestartsRuns` the far order is **queued, not granted.** It must still run |
| `.ci/run`, drills, trials, hunts and `bench reunion` | **Changed after CI failed.** Fewer run side by side, so they meet less load by chance. A hunt has only its parent's time limit, and `reunion` 15 minutes for 5. No test's own load or seed changed |

## Other removed tests
| removed | what shows the same now | verdict |
|---|---|---|
| `TestALoanTakesOneRoundTripWhileAWitnessIsSpare`, `TestNoEarmarkCrossesASlowLink` | `TestAnOrderIsGrantedAsSoonAsItsDeedCountsAndNoSooner` | **Weaker in time.** It allows no earmark |
| `TestAHungryNationsOrdersInOneSlotEachTakeOneRoundTrip`, `TestALoanBehindAPendingDeedToAnotherTakesOneRoundTrip` | The same names, ending in `ThreeCrossings` | **Weaker in time** |
| `TestAPlansOrdersShareTheirPromisedDeeds` | `TestAPlansOrdersShareTheirDeeds` | **Weaker in time** |
| `TestABorrowerThatKnowsOfAnothersEarmarkTurnsToAnotherLender` | `TestALoanOfEnergyDoesNotWaitForAnothersLoan` | **Weaker in time,** and it meets no earmark |
| `TestTheFirstOfTwoBorrowersInASlotWinsThoughEveryWitnessIsNeeded` | `TestTwoBorrowersInASlotDoNotWaitForEachOther` | **Weaker in time** for the first, stricter for the second |
| `TestAGrantAfterOneRoundTripKeepsItsEarmarksThroughACut` | `TestACutRightAfterABorrowedGrantFindsItsDeedInTheBook` | It demanded bug 584. The same cut; **140 ms for 100** |
| `TestTheNoteOfAnAskSharesTheGrantsCommit` | `TestAnAskIsNotedBeforeItsDeedSharesTheGrantsCommit` | As exact, with **one more commit** |
| `TestAnOrderThatIsTurnedDownOnAPromiseWaitsForTheDeed` | `TestAnOrderWhoseLoanIsPromisedWaitsForTheDeed` | As strict |
| `TestALenderThatHasBrokenAPromiseIsNotTakenAtItsWordAgain`, `TestALiarCannotHaveItsBorrowerPassADeedThatTakesThePromiseBack` | `TestNoLenderIsTakenAtItsWord` | Stricter: not even the first promise is granted on |
| `TestTheLedgerGrantsOnNoPromiseThatCouldNotBeKept` | `TestNoOrderIsGrantedOnQuotaThatACutCanStillKeepAway` | Stricter |
| `TestAWitnessSaysYesOnlyWhereItCanKeepItsWord`, `TestAYesListsTheNewestOfTheRecord`, `TestEndlessEarmarksFillOnlyTheirBorrowersRoomAndOnlyForADay`, `TestABorrowerGetsOnlySoManyEarmarksAndLosesNoneToNewOnes` | `TestNoThirdNationCanHoldUpADeed`, `TestAnEarmarkEndsWithTheRecordOfItsHour` | Stricter: no yes, and no new earmark |
| `TestAnOrderMayRestOnAPromiseThatItsLenderLost` | `TestNoOrderMayRestOnAPromiseThatItsLenderLost` | Stricter: all ten cases are blamed |
| `TestOnlyAnOrderThatAwaitsItsLoanToTheEndMayRestOnAPendingDeed`, `TestOneAbsentWitnessIsNoReasonForAnUnconfirmedLoan` | `TestNoOrderMayRestOnAPendingDeed`, `TestOnlyAnOpenOrderOfAnEarlierReleaseMayAwaitALoan` | Stricter |
| `TestOnlyANationThatIsCutOffAsItOrdersThatHourMayHoldUpADeed`, `TestALostLedgerHoldsUpADeedOnlyIfItWasBorrowingAndOnlyUntilItsNewLife` | `transfers_are_whole`, which has lost the excuse that they bounded | Stricter |
| `TestAThawWithNoSignCostsOnlyTheOrdersOfAQuarterSecondWhichEndTruly` | `TestAThawWithNoOtherSignGrantsNoWindowThatHasPassed` | It demanded bug 173. Stricter |

## As strict, or stricter
| test or check | why |
|---|---|
| `own_orders_at_once` | It blamed the repeat of a cancellation for the first copy's answer, which is promised. Only a repeat of an unanswered one is dated earlier |
| `saved_orders_survive`, `within_quota`, the simulator's `promises_hold`, and the outside checks of loans, earmarks and the copy | They lost excuses. `mid-loan` must catch a pending deed, where it caught an awaiting order |
| The auditor's floor and its twin; `TestAnOrderThatASurveyLeftOutIsNotRefused`, `TestAPartnersGiftDoesNotStandInForTheFloor` | They had the rule of bugs 565 and 631. They are as exact about the new one, which withholds more of a lender's own share |
| The stories `uplink_room`, `a_blackout` and `a_lift_that_stays_on_the_ground` | They recorded bugs 510 and 515, and now record the fixes' costs as exactly |
| `TestOrdersThatAreSavedAreAnsweredWithoutASearch`, `TestALateCopyOfAnyWriteChangesNothing`, `TestTwoNationsOfFourComeBackTogetherWithTheirRosters`, the two of a restored timetable, `revokeAndStop` and `damageFirstPiece` | A station that was dead in the set-up is up, absent or stopped later. The assertions are the same |
| `TestBothOrdersUnderOneSerialAreFoundWhenTheLastStationReturns`; the scripts of bugs 683, 684, 720 and 721 | The old faults can't bring about that state any more. They roll stations back, accept a loss or use ledger 42, and want the same |
| `TestAReplicaThatRestartsWhileItsStationsAreDownTakesItsSiblingsWord`, `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete`, `TestAnOldCopyLeavesNoTraceThatHaltsTheNewerDisks`, and three new lives in `offsite` | They demanded an answer without a quorum. They now forbid it, and then want what they did |
| `TestANationComesBackFromItsCopyAlone`, `TestANationThatIsRolledBackInTheDarkGrantsAndDeniesNothing` | Each waited for a sign that now means something else. The first was changed after it failed. The assertions are kept |
| `TestARestoreShowsNoCancellationThatWasNeverCommitted` | Its set-up now does part of the fix itself. It is as strict only with `TestARestoreAppliesOnlyWhatTheCopyCannotSpeakFor` |
| Tests that lost their marks as expected failures, or follow a changed signature; `encoding/base64` in pure packages | No assertion is lost |

## Not checked
Ledger 43's fixture and its recorded schema were made anew. Both are binary, and were not compared. **So no test opens a folder that `5803657b` saved.** The fixtures of earlier ledgers are unchanged.
