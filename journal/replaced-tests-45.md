# Replaced tests: ledger 45

There are four reviews: [the last changes](#the-last-changes), [since `b96ac982`](#since-b96ac982), [since `5fe0ea4c`](#since-5fe0ea4c) and [before it](#from-39a8fefa-to-cdb37b84). The authors' lists for the first two are at the end, and those for the third follow it. [The changes to the outside check](replaced-tests-45-outside.md) have their own page, and so has [the review of all since `09306524`](replaced-tests-45-last.md#the-review).

## The last changes
A model that wrote none of them read these commits, at `affdc5a6`. **Every verdict is from reading.** It ran nothing, saw none of the records, and changed no code, so the mends below are still to be made.

### Weaker than it need be
**The auditor's [excuses for a final list](#a-starved-nations-final-list) (`498a449f`).** The old checks were wrong, since a list that is read page by page is no instant. But the excuses are wider than that cause, and apply to every run, starved or not.
An order that any answer showed is still never excused for missing from the list, nor is an overlap of two grants that were both answered before the reading. A command that a satellite had to refuse for an overlap is still blamed.

| it can now hide | how | mend |
|---|---|---|
| An order that ran and was never saved | It came on board after the reading began, has a serial above all that are known, and fits any request that got 429, 5xx or no answer. Nothing shows that the nation has it. In a flood such a request is nearly always there | Have the drill list the later serials once it has the satellites' logs, and blame a run that is still absent. That needs no list that stands still |
| One request that was granted and run twice | As above, under two serials. One request explains any number of runs, and `runs_once` goes by serial | The same. Until then, let each request explain one run |
| A double grant, or a budget that is exceeded | The older order is listed as open, is not sealed or has ended on board, and has any cancellation. The rival first shows in the final list. `stoodUntil` asks only whether a cancellation was sent, so one that was rejected long before will do, though its test's name says "unanswered". Within one nation the turns still catch it, if a later grant was answered | Count only a cancellation that may have taken effect after the last word on the order. Better, read that order again |

**The recovery scenarios' campaigns (`af121d53`). The workload was changed after a failure, where the checker was wrong.** `Plan` drops the rounds that have passed when a campaign is saved, and `checkCampaigns` counts them from the request.
All eight now start in the first 5 s, and no disks are lost before 8 s. They run across the first loss, and are sent again, but are all but over by the second.
So no scenario starts a campaign during a loss, or repeats at the recovered site a start that got no answer. The two failed records were not judged again.
The mend is to count rounds from the campaign's creation, and to spread the starts over the run again. [That is done](replaced-tests-45-outside.md).

### Weaker, and left so
| test | verdict |
|---|---|
| `TestADeskGetsAnImageThatIsOfUse` (`32920c43`) | `steepest` has the old orders and limits. For `best_angle` the limit rose from 1 degree to 6 after a failure, which follows the weaker promise and hides no fault. The new order doesn't show that a loan is ever spared, and the step in which each nation must borrow no longer tries `best_angle` |

### As strict
| test or change | why |
|---|---|
| "A witness signs rivals" (`5b7f4c56`) | Its seeds changed after a failure, but it tests the simulator, and not the product. The plant, the check and the bound of 300 seeds are the same. The first two treacherous seeds are also played without the plant, and must pass. Plain seeds no longer guard this rule, so that rests on the 40 treacherous ones of a long run |
| The mends of `f0daed55` | Each only adds a check or restores an old one. The new bound on runs with no grant allows none in a series of under 300, so at one in 20,000 it will fail a series of 40 by bad luck about once in 500 |
| The fix of bug 1485 (`ac660aff`) | Sound. A replica first sees an order after it was committed, so the news that it wants is still later than the order. `past.tick` runs before the broker's, so `firstSeen` knows every turn. Its test bounds the wait on both sides |

## Since `b96ac982`
A model that wrote none of these changes checked [the authors' lists](#the-authors-lists-since-b96ac982), and read the diff from `b96ac982` to `f636036d`: every test that lost or changed a line, `spec/`, the auditor, the simulator, the drill, the launcher, the workloads and the bugs' scripts.
`.ci/` did not change. It read few of the wholly new tests, and ran no drill, trial or browser. Verdicts are by reading, unless they name a run. Its mends, and its fix of [bug 1485](bugs/bug-1485-elections-put-off-a-refusal.md), are [checked above](#the-last-changes).

### Weaker without need, and strict again
Each passes as restored, so none hid a fault in the product.

| test or check | what it had lost | now |
|---|---|---|
| `TestNoAnswerThatIsCutShortBehindNginxPassesForWhole` | The old test was wrong for a backup, which is now resumed. But exports got the new fault too, which would hide one that asks again and goes wrong. A resumed backup was tried at one cut of the three | Exports have the old fault, and a backup is resumed at all three |
| the simulator's extra orders (bug 1376) | A run with no grant had failed. Now any number could, and pass, if the auditor found no refusal needless. It judges none for invented sightings or in an all-or-nothing batch | The orders stay, since bad luck is no fault. A test fails if more than one run in 300 needs them, so a pinned seed may not. Seed 71008666 now plays another run, which needs none |
| `TestWhatWasReadAheadNeverHidesAWrite` | **No list named it.** It read ahead again before each check, so no longer checked what had been read before a write | It checks both |
| `TestAFoldersLastOrderIsDroppedOnlyIfNoLifeSinceBeganAtALoss` | Its six old cases were given two minutes for one | Only the new cases have two |
| the script of bug 1040 | **No list named it.** It was deleted, and with it the only check of that fix on real processes | It is back, and held in one run |

### Bugs that became limits
| bug | verdict |
|---|---|
| 163 | **Open again in part.** The proof covers a freeze between two looks. One of 250 to 499 ms is seen and passed over, and an ending that gave the gap would fix that. It has an expected failure. The moved edge of `TestOnlyAStallThatCouldMissAWindowIsAPause` is stricter |
| 500 | A limit. The two runs are the same to the replicas, given that earlier programs must go on working. Its new test holds the bound on both sides |
| 520 | A limit where only the pilot knows, since the satellite hears the same in both runs. The rest is rightly open, with its expected failure |
| 988 | A limit. A partner's disk is finite, and it may not stop another nation's orders. The old test passes unchanged. The proof gives no reason for 16 GiB rather than more |

### Weaker, and left so
| test or check | what it has lost, and why |
|---|---|
| `TestAmongManyLenders...`, from 32 nations to 13 | The product is weaker: a share under 7.5% has no cushion. No guarantee named the cushion, which a last call could always take, and the floor is as it was. The changelog said that it goes, and now says what that costs. `TestAmongManyEveryLenderStillGetsAnOrderOfItsOwnInAHotHour` has the old orders among 32, and lets them borrow |
| bug 792's script, and `TestADeskGetsAnImageThatIsOfUse` | The latter was changed after it had failed. `steepest` has their old limits, but **promise P605 is weaker** for `best_angle`, as the upgrade steps say. The script no longer tries `best_angle` beside a silent station |
| the tests and scripts that choose the centre | Their checks are the same. **The default is weaker:** a centre that has lost most keepers needs its partners. The upgrade steps and the limits say so |
| bug 985's three tests | They hand the ledger its whole store, so they show only what follows a recovery. `node/recovery_test.go` has the loss. A new life keeps the old costs, as limits |
| `TestALedgerThatMayBeOldReplacesNothingAtAKeeper`, `TestAKeeperIsMadeWholeAgain` | A keeper may now gain pieces or a base. What must be rebuilt is the same, and the first now checks that too |
| the checks of `removals.pml` | **No list named it.** All are now long, so a quick `go test` skips them, and CI does not. The model excuses less than it did. All ten were run, and pass |

### As strict
| test or check | why |
|---|---|
| the auditor's `needless`, for home seconds | It counts fewer refusals, but only of routine orders, and only on seconds that the home half kept as the span began. What that keeps counts as claimed, and quota must be unclaimed throughout. A routine order can't ask for them, so it can't excuse itself by not waiting. Budgets were judged so already. Its new case fails with the old auditor. Figures from before and after can't be compared |
| the drill's second reading | It takes only an ending, with that ending's dates, so the order is judged as if it had been listed a moment later. One that is still open stays |
| the tests of bugs 885, 931, 982, 988, 1040, 1124, 1240 and 1375 | They have only lost their marks, or their seed is pinned. Bug 1375 has a test with no seed |
| `TestALossThatLostNothingRevivesNoLiftOfAFolder` | It is told what the station has, and the test in `offsite` checks that the leader finds that |
| `TestNoRefusalForABlackoutIsFinalJustAfterAShortStop` | It wants the same two refusals, and a wait besides |
| the two set-ups that drop memos | They keep the old cases from being mended by the new rule |
| `TestAnIndexTellsASearchNothingOlderThanItAsksFor` | It checks each second both ways, against real ledgers. It has ten fixed seeds, where its forerunner drew new ones |
| `TestTheSetOfALifeThatAcceptedALossOutranksTheOneThatItMissed` | The two keepers now still hold the rival set, and nothing is told by hand |
| the other tests of `logship` and `logstore`, and `line_test.go` | Only the call or the stand-in differs |
| the tests of a receipt's angle, a mirror's copy, a mistyped charter and a large file | They have the same limits, and the same cases or more |
| the layers in `lint_test.go` | **No list named it.** Two packages moved and two are new. Imports must still point downwards |
| the workloads, and the launcher | They have one new option, which no built-in workload sets |

### The six mends of the last review
All six are sound, and unchanged since `b96ac982`. Five were run, and pass: all but the console's. No plant was tried again.
An order only gets more pressing, so `needless` is right to go by when it was sent. The test of bug 1240 has lost its mark, and passes with its checks unchanged. Why the console lost its form is still not known.

## Since `5fe0ea4c`
A model that wrote none of these changes read the diff from `5fe0ea4c` to `0905b5ec`: every test and story that existed, `spec/`, the auditor, the simulator and its planted bugs, the workloads, the launcher and the check of promises.
`.ci/` did not change. Of the wholly new tests it read the auditor's, and some that were changed after they had landed. It ran no drill, trial or Spin model. Verdicts are by reading, unless they name a plant or a run.
No other model has checked its mends.

### Weaker without need, and strict again
None showed a new fault in the product, unless the console's lost form is one.

| test or check | what it had lost | now |
|---|---|---|
| the auditor's `needless` | Its excuse for the home half was wider than the rule. It called an order routine by the time a wall second before it was sent, so it excused the refusal of one that was due in just 12 hours. It also overlooked the horizon | It goes by when the order was sent, and ends its range at the horizon. Its test fails with the earlier time |
| `TestABatchForOnePlaceFillsEverySightingWithFewSearches` | With routine orders alone, nothing showed that a batch for a place can have all of the lender's energy | Pressing orders must take 10 of 10 again, in the eight hours' sightings that they may use. It fails if they are planted to be routine |
| `TestAFloodOfOrdersRushesOnlySoManyBytes` | It now covers only stations of wire 13. The package passed with no charge at all for the 20 MB a second of wire 14 | `TestAFloodOfOrdersHasOnlySoManyBytesDrafted`, which fails with that plant |
| `TestAStalledDeedStopsOnlyItsOwnSlotsLoans` | Its check of the refusal's reason, **which no list named** | It wants `witnesses_unreachable` |
| `TestADeskThatTurnsToAnotherReplicaOrdersNothingTwice` | After it had failed, it no longer wanted the first order shown. With that put back it failed three times of four. In the one that was traced, the repeat lacked `acknowledge`, and rightly got `id_reused` | The test had counted on the form outlasting a reload, which it never would at another replica. It now fills the form in again, and wants both the id and the order shown. 30 runs pass, 18 of them with added logging. Why the form was lost is not known. A guess that the pass had gone by was wrong |
| bug 1240's expected failure | Its seed plays another run | The old run was [traced](bugs/bug-1240-two-seeds.md). `TestASatelliteThatWasFrozenSinceItsLastContactRunsNothingLateWhenItsClockIsSetBack` shows it with no seed, and is expected to fail |

### Weaker, and left so
| test or check | what it has lost, and why |
|---|---|
| the workloads `world` and `world-small` | **They were changed after they had failed, and no list named that.** Their faults are the same, but each nation now has [two keepers with no antenna](choosing-keepers.md#world), which are near and never go dark. So no dark station can cost a nation its quorum. That is the deployment which the manual advises, but they no longer test a nation without such keepers, and their waits can't be compared with earlier ones. CI plays neither |
| the launcher | **No list named it.** With over 100 pairs of a replica and a partner for each core, the election timeout is 3 s and the nodes yield to the relays. A start also gets 50 ms of one core for each check-out. Seven nations get that timeout only on a single core |
| bug 1241's expected failure | Its seed plays another run. The old run was [traced](bugs/bug-1240-two-seeds.md) to rulings that took the room of a last contact, which bug 515's test shows for other rulings. No test has this case |
| the simulator's seeds from ten million on | All their stations are of wire 14, so new seeds never play one of wire 13, as an upgrade has. A patch that fails is followed by the whole segment in no time |
| floods through a station or satellite of wire 13 | They get no 429, so an order may wait for its turn to be sent. That promise is weaker, and `docs/limits.md` says so |

### As strict
| test or check | why |
|---|---|
| the auditor's floor | It has the rule's groups, and works them out for itself. A group's floor binds sooner than a fleet's, so `needless` can't be compared with earlier figures where a kind has 64 satellites or more |
| the auditor's home half | The stripes and the half of the budget are the rule's, and it imports none of that code. Like the rule, it keeps a partner's home seconds from routine orders whoever holds them. `stranded` is a further figure, and takes nothing from `needless` |
| `TestTheFloorsCachedCountsFollowOrdersCancellationsAndLoans` | It fails if the cache is planted to go stale |
| the deleted tests and models of earmarks, backlogs and wires 11 and 12 | Their code is gone. The simulator still checks that no order rests on a promise, and that no outdone deed is credited |
| the other tests of `ledger` and `control` | Only names and signatures changed, but for the rows below |
| `TestBothOrdersUnderOneSerialAreFoundWhenTheLastStationReturns` | Its old set-up could contradict its own premise, that the two stations hold nothing which the old replica lacks. The new one has the same faults, and every assertion and limit |
| `TestADoubleClickOrAHeldKeyActsOnce` | Each gesture must still make exactly one write. Its stub answers the question about repeats at once, so it doesn't show presses during a slow answer |
| the expected failures | Besides those of 1240 and 1241, only 1030's mark is gone, and that test passes with its assertions unchanged |

### The five mends of the earlier review
All five hold. The first four pass, and fail with these plants.

| test | plant |
|---|---|
| `TestANationSpendsNoCommitOnHearingOfOthersDeeds` | All news of deeds is urgent. The test is word for word that of `39a8fefa` |
| `TestAFileOfOrdersIsReadAsSavedOrSaysWhyNot` | A byte order mark is not heeded. It has the eight cases, one with a line break added |
| `TestAnOrderThatIsTurnedAwayIsShownBesideTheRestOfItsFile` | A row with no order is not counted |
| `TestASTAPIOrderIsAcknowledgedNowUnlessThePolicySaysOtherwise` | The default is `in_turn`; or it is `now`, whatever the policy |
| the treacherous seed 1000000000000 | Its liar now forges deeds too, so it plays another run. It still finds its planted bug, and the two new ones |

## The authors' lists since `5fe0ea4c`

### Earmarks
No witness keeps an earmark any more, and no borrower sends words.

| test | what became of it | what is as strict |
|---|---|---|
| `spec/earmarks*.pml` and their tests: `TestAnEarmarkKeepsWhatWasGrantedFromEveryoneElse`, `TestEarmarksWhenTheLendersMandateEnds`, `TestEarmarksWhenTheBorrowerHasASuccessor`, `TestEarmarksWaitInNoCircle` | Deleted with the protocol | `loans.pml` is the model of today's loans |
| `ledger/earmarks_test.go`: `TestAnEarmarkBarsDeedsToOthersUntilItsBorrowerSaysOtherwise`, `TestNoThirdNationCanHoldUpADeed`, `TestAnEarmarkEndsWithTheRecordOfItsHour`, `TestAWordNeedsItsBorrowersKeyAndAGoodForm`, `TestEarmarksOutliveARevocationAndOnlyTheNewKeyReleasesThem`, `TestAReinstatedLenderKeepsOffAnEarmarkedHourUntilItIsReleased`, `TestTheReleaseThatADisownedLogNamedIsForgottenInMemoryToo` | Deleted with the code | Nothing: the behaviour is gone, and the changelog has the step. `TestAnOrderOnAnEarmarkNeverRunsOnWhatItsLenderGaveToAnother` shows what holds without it |
| `TestANewLeaderKeepsTheEarmarksOfGrantedOrdersAndReleasesTheRest`, `TestAWitnessThatComesBackWithOldEarmarksIsToldAgain` | Deleted with the words | As above |
| `TestAHolderThatIsCutOffStopsOnlyItsOwnSlotsLoansAndIsNamed` | Is `TestAStalledDeedStopsOnlyItsOwnSlotsLoans`. The witnesses refuse the slot, so the stall takes the usual 5 s, and the refusal names the lender as unwitnessed | The same test |
| `TestNoRefusalIsFinalForSecondsWhoseLoanHasJustStalled` | Stalls its deed in that way too, and still asks 200 ms before the stall | The same test |
| Checks that no earmark stands, in the simulator, `expectAtRest` and one test of `node` | Dropped | None can be stored |
| `TestAnOrderThatNeverComesLeavesNoEarmark` | Renamed | `TestAnOrderThatNeverComesLeavesNothingPending` has the same steps |
| `TestANewLifeStillAwaitsWhatItsFormerOrdersDid`, `TestNoOrderIsGrantedOnQuotaThatACutCanStillKeepAway` | Lost a check of words, and a field that was ignored | The rest is unchanged |
| `TestNoOrderRunsLateInSeed60007056`, an expected failure | The seed plays another run without words, and passes. It is pinned in `TestSeedsThatShowedBugs` | At first nothing. It has a test again, as above |

### The home half, and surveys
| test | what became of it | what is as strict |
|---|---|---|
| `TestABatchForOnePlaceFillsEverySightingWithFewSearches` | Its orders are routine, so each sighting takes 9 of 12, where it took 10 of 10 | The count is still exact. Pressing orders were added, as above |
| `steepestAtALender` (three tests), `TestABurstForOnePlaceTakesSightingAfterSightingInOneRoundOfLoans` | Their orders were routine by accident, and are now pinned or pressing | The same tests. `home_half_test.go` has routine orders |
| The floor's tests that committed a `Give` with `trial` | Call `Ledger.Survey` | The same tests. That of the cache makes a loan at each step, since a survey no longer fills it |
| Bug 1124's expected failure, which played seed 7501835 | The seed plays another run, and is pinned in `TestSeedsThatShowedBugs` | A test of the same name in `onboard` shows the bug's second case with no seed. The first case is bug 1240 |

### Wires 11 and 12
They are refused at the handshake, so nothing waits for a partner or a station to upgrade from them.

| test | what became of it | what is as strict |
|---|---|---|
| `TestElementsThatComeTooSoonWaitUntilEveryNationHasUpgraded`, `TestTheFleetChangesOnlyOnceEveryNationHasUpgraded`, `TestNoGrantCountsOnAStationThatIsTooOldForItsSatellite`, the first step of the story `a_blackout_and_a_cut` | Deleted with the waits | `wire`'s test of versions refuses all before `OldestWire` |
| `TestAGrantThatAnEarlierReleaseWouldRefuseWaitsForEveryNation`, `TestALargeShareHasMoreRoomToLendOnceEveryPartnerAllowsForIt` | Lost their cases with an old partner, and have shorter names | The other cases are unchanged |
| `TestTheReleaseThatADisownedLogNamedIsForgottenInMemoryToo` | The ledger keeps no copy in memory | It checks the disk, and fails if the record is not deleted |
| `TestAChangeOfTheFleetIsNotRefusedBeforeThePartnersAreHeard` | The vote is taken at once, where it was to be tried again | The same test |

### The search for places
| test | what changed, and why | what is as strict |
|---|---|---|
| `TestASearchForTheBestAngleDividesNoPassThatItHasFoundFull` | It is no longer expected to fail. Its made-up sky, in `accord_test.go`, now leaves out the passes that a `Sight` names as full | The same test. `TestASightLeavesOutThePartsOfFullPasses` holds the true sky to that |
| `TestTheOnlyUndisturbedGrantOfSeed60007665Runs`, an expected failure | The seed plays another run, and passes. It is pinned in `TestSeedsThatShowedBugs` | Nothing but the test of bug 515, as above |

### Bookings and elections
| test | why | what is as strict |
|---|---|---|
| `TestABacklogHoldsBackOnlyNewOrdersThatNeedAPartnersStation`, `TestASegmentOfACrisisIsBackloggedOnlyOnceItsTurnIsLate` | Deleted with the 429 that they described | No order is held back, which the next row shows |
| `TestEveryOrderOfAFloodIsSentAtOnceToItsOnlyStation` | It let orders be held back for a second each | The same 200 orders on 4,000, now with targets, and none may be held. It also checks the bytes on the line, and the signature in the real planner's plan. Its station and satellite are of wire 14: with one of wire 13 a flood's orders now wait their turn and get no 429, as `docs/limits.md` says |
| `TestALeaderThatIsOftenLateGetsTheWholeTimeout` | A gap now counts only as far as the follower ticked through it | The same gap of 200 ms and the same assertion, with the six ticks that pass in it |
| `TestNoBookingLeavesBeforeItIsSafeOrOnceItsLedgerHasHalted` | A line sends no booking until its station has spoken | It marks the stream as open. The assertions are the same |

### The streak, the keepers' log and the uplink's deal
| test | change | why it is as strict |
|---|---|---|
| `TestTheForecastHearsOfABurstOrASmallBatchButNotOfAPlan` | its orders have a range of 11 hours, and not the whole horizon | The forecast used to hear of orders with longer ranges, and then skip them. Now it doesn't hear of them, which `TestOnlyAStreakMakesOrdersWithLongRangesBorrow` checks. The rule about batches is checked as before |
| `TestAnEntryActsOnlyInItsOwnStretchOfTheLog` | it leaves the log's digest out of what an entry may change | The digest is new, and counts entries that do nothing too, since a keeper's log has them. Every other record is compared as before |
| `TestTheDealOfPiecesNeverChanges` | a new digest | The uplink's parts have changed, and no release has had `pieces` yet |
| `TestBothOrdersUnderOneSerialAreFoundWhenTheLastStationReturns` | one station is killed and another's disk saved before the replica's disk is, not after | The story needs those two to hold nothing that the old replica lacks. A new nation publishes a timetable every 250 ms, so a slow set-up gave them one, and the replica rightly halted. With a second's pause there the old order fails in the same way, and the new passes 20 times of 20. Every assertion is as before |

### The ledger's split
| test | change | why it is as strict |
|---|---|---|
| `TestANewLifeAccountsForEveryKindOfState` | It also looks for prefixes in the ledger's subfolders | Prefixes moved there. Its list is unchanged |
| the planted bug "a witness signs rivals" | It patches `witness/record.go` | The same line, which moved. Seed 66 finds it |
| `TestTheNextRelease` | Its made-up release keeps live orders under `0x80`, not `}` | Package `keeperset` took `}`. The made-up release then shared that prefix with it, and the nation had no leader after the upgrade. Orders still move to other keys, and no limit or step changed |
| `TestTheLargestTypesDoNotGrow` | `Node` may have 172 methods, not 171 | It is looser by one. The first count missed a change that was landing at the same time |

### The desk's features
None was deleted or loosened. These had to follow a change of the product.

| test | change | why it is as strict |
|---|---|---|
| `bench/promises/changes.go`, `bench/bugs/lib/desk_load.py` | Their replacements say `inherit: false` | They drew whole requests, and compare each order with what was sent. The ledger gets just what it got before. They don't cover inheriting, which `TestAReplacementInheritsWhatItDoesNotName` does, without faults |
| `tour/bulk.txtar`, `TestALedgerThatMayLackOrdersStillExportsListsAndCancels` | A cancellation by a filter has `--yes`, and a row's id has its new form | The same orders must be cancelled or refused |
| `TestASpreadsheetIsOrderedFoundExportedAndCancelled`, `TestCancellingManyRepeatsUnderOneWriteID` | One more press answers the question | The same outcomes |
| `TestATimeoutBoundsEachStepOfALongCommandAndNotTheWhole` | It calls `submitFile`, in place of the two functions that were merged into it | The same assertions |
| `FuzzRequest` and others that call `parseRequest` | That is now a helper of the tests | It calls the same two functions as the server |
| `docs/desk.md`, which `TestTheDesksDay` plays | More steps. The refusal's line about urgency became its two ways out. The sheet's rows both end in `-1`, and its cancellation shows one row and the count | `TestEachWayOutFromBehindALaneGetsAWindow` follows each way, and checks its time |

One new test was replaced after it had failed. `TestADeskThatTurnsToAnotherReplicaOrdersNothingTwice` failed once in 20 runs at idle priority on a crowded machine: after its last press, no order was shown.
The cause was not found. The key may have been lost, or the repeat may have differed and got `id_reused`, which also orders nothing. The test now clicks, waits for the answer to the repeat,
and checks that the nation's only order has the repeat's id. That is stricter about the id, but it no longer checks that the first order is then shown.
It failed once more in that form, in a run of the whole package.

`TestADoubleClickOrAHeldKeyActsOnce` failed once, since an order now goes out only after the question about repeats, and the test counted writes before that.
Its stub answers that question at once, as it does the writes. It still wants exactly one write for each double click and held key.

## From `39a8fefa` to `cdb37b84`
A second model, which wrote none of these, read the diff from `39a8fefa` to `cdb37b84`: every test that the release had, the auditor, the simulator, the workloads, the check of promises and `.ci/run`.
It compared that with [the authors' list](replaced-tests.md#with-the-desks-return) and [that of `567762f6`](replaced-tests-desk.md). It ran no drill, no scenario and no browser. Verdicts are by reading, unless they name a plant or a run.

### Weaker without need, and strict again
Each passes as restored, so none hid a bug.

| test | what it had lost | now |
|---|---|---|
| `TestANationSpendsNoCommitOnHearingOfOthersDeeds` | **No list named it.** The news could share a batch with any command, and not only a tick. That was for a change to earmarks which did not come back | As it was. 20 runs pass |
| `TestAFileOfOrdersIsReadAsSavedOrSaysWhyNot` | It was deleted. Its stand-ins read no JSON with a byte order mark or in UTF-16, and would pass if `"satellite": 5.0` were refused | It is back, with all eight cases. Errors name a line, where they named an order |
| the tour's `orders.txtar` | Its second order is refused and no longer invalid, so nothing showed a row that has a problem in place of an order | `TestAnOrderThatIsTurnedAwayIsShownBesideTheRestOfItsFile`, which fails if such a row is not counted |
| `TestOrdersAreAcknowledgedNowUnlessTheySayOtherwise` | Its successor wants the field left out, so nothing in CI showed that STAPI's default is `now` | `TestASTAPIOrderIsAcknowledgedNowUnlessThePolicySaysOtherwise`, which fails if `in_turn` is planted |
| `TestPromisedLoansAreSafeFromLiarsAndNewLives`, and the hunt for its planted bug | **No list named them.** Seed 1000000000000 had gained urgent orders, and so played another run | The first ten million treacherous seeds gain nothing. That seed finds the planted bug |

### Weaker, and left so
| test or check | what it has lost, and why |
|---|---|
| `TestNewSeeds` and the property tests | Their seeds [follow from the tree](a-shorter-ci.md#seeds), so a second run of one tree tries nothing new. The counts are the same, and `make soak` draws others |
| `.ci/run` | The race detector and the long tests that only compute have their folders in memory, so only the short run gives those packages a real disk. Four drills have 12 cores and share the disk, which is harder on them |
| `TestAnAccordSpreadOverMachinesIsCutOnScheduleAndAudited` | Its orders and cut are the same, byte for byte, and it demands more. But its two new faults come a wall second after the cut ends, so the auditor excuses what they touch in the last 15% of the run |
| the refusals of replacements and of all-or-nothing batches | They are judged less sharply than others, as the earlier review says. No order of `39a8fefa`'s kinds is |

### As strict, or stricter
| test or check | why |
|---|---|
| `TestAChangeGoesToEveryStationAtOnceAndWaitsOnlyForAMajority` | It fails if the gate is planted to wait for one station, or for all three. It allows no wait where its forerunner allowed 20 ms |
| `TestStationsWithSlowDisksKeepUpWithABusyNation` | Its load, its 600 ms and its limit are the same. A flush may now cover many pieces, as at a real station |
| `TestALateCopyOfAnyWriteChangesNothing` | Every old case is there. The three exempt routes are new, and `TestARehearsalChangesNothing` fails if a real batch stands in for the dry run |
| the tests of bugs 505, 1125 and 1160 | They have only lost their expected failure. `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete` had relied on bug 505 |
| the script of bug 1160 | Where the removal is refused, its first two forms now play the control. So only its third form and the ledger's tests still remove a station early |
| outside: `no_overlap` and `budgets`, in `f9506805` | A superseded order now counts for longer. The old rule for a lost one stands |
| outside: `resumed_watch`, in `f9506805` | It is new since the release. It starts afresh after a stream without ids, but blames one outside a halt, and one that took an id from before it |
| outside: `audit_trail`, `tokens` | It wants a line for each order that shares an id. A task token may send the new kinds of order |
| outside: the scenarios and plants | No old scenario's size, script or time to drain has changed, and every plant is there. Most reserve more cores, which no list named. That only keeps them apart |
| lane numbers, in the auditor and outside | Only an order that an urgent one has passed may get another, and that claim is checked. Without urgent orders the rules are the old ones |
| `DealtBudget` in place of `Share` | The same without pieces, and no older fault test has a share that is small |
| the built-in workloads | Both programs write the same bytes for 30 of the 32 at seed 1, and for five more seeds of `random`. `large` and `crisis-10x` were not compared at full size |
| the pinned seeds 730051605 and 2313295029 | Their remainders give them none of the new kinds. A new divisor in `kinds.go` could |
| the console's tests | Their window is smaller, and their new waits are for what the page now does first. `set` unfolds a control by script, so it wouldn't notice one that a user can't unfold |
| the stand-ins for backups and streams | They send what a replica does, and the tests demand the same |
| `TestACallerThatIsPushedOutLeavesTheLine`, `TestALobbyFullOfMembersWaitsForOneToLeave` | They are only renamed, to `TestACallerThatIsPushedOutLeavesTheQueue` and `TestAListenerFullOfMembersWaitsForOneToLeave` |

### Promises
None was dropped. These say less than they did, and the manual says so:

- A lane number can rise, and so the order of acknowledgment change, if the owner sends an urgent order.
- A small share that is dealt in pieces has nothing of most hours. Only a new charter can do that.
- A revocation is lost if the replicas' disks and most stations are, and a snapshot of running machines trusts its tokens until a station answers. That was so before, and is what remains of bug 505. It is now a limit.

### Programs that follow the earlier manual
Both programs were run, and each one's commands against the other's replicas. Nothing is gone from the OpenAPI document, the commands and their flags, the metrics or a drill's report.
`apidiff` finds one break in the Go client, which the upgrade steps had. They lacked these, and now have them:

- The new `order submit --file` fails at a replica of ledger 44, and a file has a limit.
- A watch of many orders, in Go and on the command line, may repeat or merge events where it ended with an error.
- `order history` prints more below its table, STAPI lists a second product, and more structs have new fields.
- A draft with a small share gets a field that earlier releases refuse, even if it says `spread`.
- High seeds of `random` and of `simulate` draw other runs.
- A policy of `in_turn` changes what a program gets if it leaves `acknowledge` out.

## The authors' lists since `b96ac982`

Each entry has its verdict [above](#since-b96ac982).

### Satellites, blackouts and rulings

| test | why | now |
|---|---|---|
| `TestAnOrderInABlackoutEndsWithThatReasonInSeed71002420` | [Bug 1375](bugs/bug-1375-two-more-seeds.md) is fixed | The seed is in `TestSeedsThatShowedBugs`, and `TestALogThatLagsForEverKeepsNoOrderInItsBlackout` needs none |
| `TestNoRefusalForABlackoutIsFinalJustAfterAShortStop` | It wanted a final refusal in the commit that admits the order, which was [bug 931](bugs/bug-931-a-short-stop-refuses-on-a-lifted-blackout.md) | It wants the order to wait, and the same refusal once the leader decides it |
| `TestABlackoutOutlivesTheSatellitesDisk`, an expected failure | [No design can pass it](bugs/bug-520-work-in-a-blackout.md) | `TestABlackoutThatOnlyItsPilotKnowsOfIsLostWithTheDisk` has that limit. `TestANationThatHasABlackoutOnlyFromItsPilotHandsItBack` is expected to fail, for what can still be fixed |
| `TestNoWindowIsGrantedInABlackoutThatAnOldDiskBringsBack`, and the set-up `keepBlackoutsAsWire12` | A partner now hands the lift back, so the first granted an order, which runs. The second left memos that no satellite of wire 12 signs | Both drop the memos, and check what they did. `TestAPartnerHandsBackTheLiftThatAnOldDiskLacks` has the new case |
| `TestOnlyAStallThatCouldMissAWindowIsAPause` | It wanted no pause for 999 ms at real speed, and [bug 163](bugs/bug-163-a-freeze-without-a-signal.md)'s test one for 900 ms | The edge is at 499 and 500 ms. Its other cases are the same |
| `TestSomeOrderIsGrantedInSeed71008666`, and the simulator's desks | No order of that run could be granted. **The workload changed after a failure:** a run with no grant gets a few small orders in the end | The seed is pinned. The auditor is unchanged, and such a run also fails for any needless refusal |

### A nearly best angle

`bench/bugs/792-a-silent-station-costs-the-best-angle/run` now sends `prefer: steepest`, which is what `best_angle` meant when it was written. Its limits are the same.

### The index of vacancies

| test | why | now |
|---|---|---|
| `TestAnIndexRulesOutOnlyWhatWasFoundTakenSinceASearchBegan` | The index [keeps vacant seconds](a-cheap-no.md), and no longer taken ones | `TestAnIndexTellsASearchNothingOlderThanItAsksFor`, which checks it against real ledgers |

### A recovery from the keepers' log

| test | why | now |
|---|---|---|
| `TestACutOffNationGrantsAgainFromItsStationsCopy`, and bug 985's other two | They were expected to fail, and went by the copy and a new life. The way back is now the log | `TestACutOffNationGrantsAgainFromItsKeepersLog`, and the two under their own names, make the same checks of a ledger that has begun a new site. The rebuilding itself is in `internal/node/recovery_test.go` |
| `TestTheSetOfALifeThatAcceptedALossOutranksTheOneThatItMissed` | It emptied two keepers of three, and told the replica by hand that it had heard a quorum. Emptied keepers now need a real one | It restarts those two instead. Its check is the same |
| `TestALedgerThatMayBeOldReplacesNothingAtAKeeper` | The log now goes with the copy, so such a ledger may add pieces | The base must stay, and the first ledger must still be rebuilt to its last entry |
| `TestAKeeperIsMadeWholeAgain`, an empty disk | A keeper's log now begins at the present, so that no order waits for old entries | It expects a new base, where it expected the last one |
| the other tests of `logship` and `logstore` | The log has no call of its own any more | They drive `Tail` and `Append`, with the same checks |

### Bulk work

| test | why | now |
|---|---|---|
| `TestAGrantInAFloodIsSealedInTimeForTwoOwnContacts` | [Bug 982](bugs/bug-982-late-sealing-in-a-flood.md) is fixed | It has lost its mark, and is in `tick_test.go` |
| `line_test.go`'s test of a report in parts | Long reports have a proposer of their own | It stands in for that one. Its checks are the same |

### Who goes on alone

By default a centre can [no longer remove a dead majority of its keepers](who-goes-on-alone.md). These tests do, so each now first chooses that the centre goes on alone. Nothing else in them has changed.
`TestNoCommandGivesACentreAQuorumThatMissesItsKeepers` and `TestACentreThatHasLostItsKeepersGoesOnByItsPartnersVote` cover the default.

- `TestADeadKeeperWithNoQuorumLeftGivesWayOnlyOnceItIsRemoved`
- `TestARunningNationNeedsNoKeysToRemoveADeadStationAndSaysThatItWasSpared`
- `TestProofOfEveryKeyRemovesDeadStations`
- `TestWithoutMostStationsNoReadShowsWhatTheyLackAndOneCanBeRemoved`
- `TestNothingIsSignedOntoARosterThatRivalsAConfirmedOne`
- `TestWithMostStationsDeadTheConsoleNamesThemAndHasTheWayOut`, which chooses on the Roster page
- the scripts of bugs 505, 801, 1151 and 1160, `keepers_fuzz.py` and `dead_stations_fuzz.py`. The last two were not run again.

### No cushion for a small share

`TestAmongManyLendersCanStillGrantAloneUntilTheHourIsNearlyFull` demanded cushions among 32 nations, which [cost more than they gave](proofs-among-many.md). It is now `TestAmongThirteenLendersCanStillGrantAloneUntilTheHourIsNearlyFull`, with the same orders among the most nations that keep one.
Among 32 that claim is given up. In exchange, `TestAmongManyAnHourIsBorrowedInFewDeeds` allows half as many deeds as it did.

### Late copies, receipts, mirrors and files

| test | why | now |
|---|---|---|
| `TestALateCopyOfAWriteWithNoIDLiftsNoLaterBlackout` | [No design can pass it](bugs/bug-500-a-late-copy-of-a-write.md#no-design-can-do-the-rest) | `TestOnlyAnIDTellsALateCopyOfAWriteFromANewOne` holds the limit's bound |
| `TestASatelliteRunsOnlyWhatItCanDoAndSaysWhyNot` | A receipt has [a position, and no angle](what-a-partner-learns.md) | It works the angle out, with the same limits |
| `TestSiblingsThatCannotCopyDoNotKeepAMirrorFromFilling` | A mirror is copied by a new call | Both cases run against the new call, and against the old |
| a case of `TestAMistypedCharterNamesTheCause` | It wanted a time with a space for its `T` refused, and that is now taken | It gives a time that is still wrong |
| `TestNoAnswerThatIsCutShortBehindNginxPassesForWhole` | **Its fault changed after a failure.** It wanted a backup to fail after one cut, and the backup is now resumed, and whole | After the same cuts the path gives no more answers, and the checks are the same. A new step wants a whole backup after three cuts |
| the case "too large" of `TestBadFilesSayWhatIsWrong` | The limit is 256 MiB | `TestAFileMayBeTooLarge` |

### Home seconds that another order borrows

| test | why | now |
|---|---|---|
| The auditor's `needless` | **The auditor changed after it had counted refusals.** It took a lender's home seconds for free throughout a routine order's span, if any other order borrowed them during it. [They were closed to that order](a-cheap-no.md#the-needless-refusals) until then | Home seconds are judged by who held them as the span began. `TestNeedlessAllowsForTheHomeHalfOnlyAgainstRoutineOrders` has a case on either side |

### Bug 1161

`TestALossThatLostNothingRevivesNoLiftOfAFolder` now gives the ledger what the leader finds at the station, since the fix needs that. Its check is the same. The leader's part is in `TestAFoldersLastOrderIsDroppedOnlyIfNoLifeSinceBeganAtALoss`, whose second life now runs for two minutes.

### The steepest window

`TestADeskGetsAnImageThatIsOfUse` got 1.06 degrees against its limit of 1, since `best_angle` now takes a window of the nation's own that slants by up to 5 degrees more. Its orders now prefer `steepest`, which has the old rule, and keep their limits. One more order prefers `best_angle`: it may slant by 5 degrees more, but only if it borrows nothing.

## A planted bug's seeds

"A witness signs rivals" **is hunted in other seeds since a failure.** Plain seeds met it only where a giver that had gone back in time pleaded for a rival before it halted. One of 300 did, and after other changes none.
It is now hunted among the treacherous seeds, whose lender pleads for rivals on purpose. The first finds it, by the same check.

## A starved nation's final list

**The auditor changed after it had counted violations.** [The records show](speed-work-tested.md#violations-on-starved-cores) that it took a list that was read page by page for the state at the end.

| check | now |
|---|---|
| `endings_are_true` | A run that no list has is innocent only if it fits an unanswered request, its serial is above all that are known, and its satellite first logged it after the reading began. One request can explain several runs |
| `no_overlap`, `time_to_slew`, and the budgets of `within_quota` | An order that was last seen open, and that somebody cancelled, counts until that sight, the cancellation and, if it was sealed, its satellite's word. It counted for ever. In a nation that was read, this touches only rivals that first show in the final list |

`after_lists_test.go` has seven near misses that are still blamed.

Later changes are on [the next page](replaced-tests-45-last.md).
