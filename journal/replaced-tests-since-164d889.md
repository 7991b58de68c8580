# Tests that were replaced since `164d889`

Later changes are in [replaced-tests](replaced-tests.md).

When a fault test fails, the system is to be fixed. If the test was wrong, its replacement must be as strict, and a model that didn't write it checks that.
This is that check. [The earlier ones](replaced-tests-earlier.md) end at `164d889`. It went by the diff of every test, story and model, the auditor, the simulator, the check of promises and `.ci/run`,
and then compared that with the authors' lists: [controller](replaced-tests-controller.md), [refusals](replaced-tests-refusals.md), [rulings](replaced-tests-rulings.md), [recovery](replaced-tests-recovery.md),
[endings](replaced-tests-endings.md), [links](replaced-tests-links.md), [upgrades](replaced-tests-upgrades.md), [doors](replaced-tests-doors.md), [rosters](replaced-tests-rosters.md) and [promises](replaced-tests-promises.md).
The verdict on what those list, and this page doesn't name, is that it reads as strict as before. Only [a sample](#does-a-converted-test-still-fail-without-its-fix) was also run without its fix, and that sample
found two empty tests that reading had passed, so there may be more. Tests that are wholly new were not judged.

## Checks that had become weaker
| check | what it had lost | now |
|---|---|---|
| `share_kept` | Nobody had touched it, but it could no longer fail. It counted only `no_time`, `no_energy` and `no_storage`, and a cut-off nation now names its partners | It counts those refusals too, and its planted mistake is one. `drain` holds with it |
| `borrows` | It passed over `search_incomplete` | That is judged like any refusal for quota |
| the simulator's `one_chain` | It saw a deed only once that was published in its turn. It used to see any that had a quorum | It sees those again |
| the simulator's `grants_run` | With one nation of two restored, it excused every satellite. It used to excuse only one that had restarted | It excuses only a boot that is still in safe mode |

## Tests that had become weaker
| test | what it had lost | now |
|---|---|---|
| `TestAnOrderForAPlaceThatLacksQuotaIsNotRefusedByASearchThatLackedAStationThatCouldHelp` | The station no longer came back between the search and the decision | `TestNoRefusalIsFinalThatWasJudgedWithoutAStationThatIsBack`. **It failed at `d1352d74`:** a station that came back during the commit made the refusal final. `Decide.Retryable` has mended that |
| `TestARestoredWitnessClearsNoNearHourEvenInItsNewLife` | It passed without the rule that it names, since nothing made the new life testify | `TestANewLifeClearsNoHourOfItsFormerLifesOnALaterRuling` fails without it |
| `TestAnEmptyBootRunsNothingThatTheFirstIsBelievedToHaveRefused` | Its satellite was still in safe mode at the window, so it passed though the refusal was believed | `TestAFormerBootsRefusalEndsNoOrderThatTheNextWillRun` demands the run |
| `TestAnAskIsNotSettledWhileItsLoanWaitsForAnotherDeed` | The missing deed was the lender's own, and no longer a third nation's | `TestAnAskIsNotSettledWhileItsLoanWaitsForAThirdNationsDeed` |
| `TestANationThatIgnoresTheAllowanceLeavesOthersTheirPart` | No test had a borrower that keeps no pace | `TestANationThatAsksWithoutPauseHoldsUpNoOthersLoan` |
| `TestAnOrderGetsItsLastTryThoughEveryRoundOutlastsASending` | Two lenders that are asked in turn had become one | `TestAnOrderIsAnsweredThoughEachOfItsLendersLetsItsAsksRunOut` |
| the tests of floors | Their helper checked that a survey makes no deed | `TestASurveyMakesNoDeed` |
| `TestOneAskIsEnoughOnASlowLink` | Its successor is told the round trip, which the node had to measure | It is back, on whole replicas |
| `TestALenderThatStandsStillForAMomentStillLends`, `TestALenderThatOftenStandsStillForAMomentStillLends` | Both could pass with every first attempt refused, and didn't look at who is named | They look. `TestALinkThatOftenStandsStillForASecondCausesNoRefusal` demands first attempts, on whole replicas |
| `TestAPartnerThatNeverLendsDoesNotStandInTheOthersWay` | The liar no longer named impossible leaders, since that field moved to the heartbeat | `TestAPartnerThatNamesNoReplicaAsItsLeaderIsDown` |
| `TestAReplicaWithoutAMirrorRefusesNoOrderThatAPartnerWouldLendFor` | Its last step repeated an order that was granted already | It sends a new one |
| `TestANationWhoseMirrorsAllHangGrantsItsOwnQuotaAndLends` | Its last grant needed no mirror, so nothing showed that those go on | It waits for each to be current |
| `TestSightingsThatAreFoundInStepsAreThoseOfOneSearch` | It compared the search with itself | It compares it with the sky's |
| `TestPromisesHoldOnAnyWalk` | Its new excuse didn't ask whether the order had been granted | It asks |
| `TestACopyOfAStoppedDiskSavesNothingBehindItsBackAmongThree`, and among five | No order was saved, so none could be lost | One is, which the copy lacks |
| `TestTwoOwnersOrdersNeverRunAtOnce` | The owners no longer signed the true time | `TestTwoOwnersOrdersNeverRunAtOnceThoughTheClockIsCorrectedTwice`, with the step at each of 60 seconds |
| `TestACutInTheMiddleOfABookingIsSoonToldAndEndsTheLine`, `TestPartnersAloneMoveNothingAndStopNothing` | The first had no limit on the line's end, and the second's grew with the code's constant | 31 s and 4 s |

## Bugs that had been reworded as limits
Each is a wrong answer with a known remedy that was not built. So each has an expected failure and a row in the README again.

| bug | what is left | the remedy |
|---|---|---|
| 173 | Until a thawed nation hears its stations, it can grant a window that has passed, to a client that sends no clock | Each such grant waits for a station |
| 201 | Among three nations or fewer, grants still cross | A sequence that all of them sign |
| 271 | A sudden burst on one deep queue still looks like a cut: 5,000 orders at 250 kbit/s had the station down after 2.2 s | Bulk data is paced by the delay that it sees |

Bug 242's rest stays a limit. Its old test wanted an answer within 10 s at a round trip of 3.5 s, and TCP, TLS and one call take 10.5 s. The new test holds four round trips, up to 6 s each.

## Expected failures that became tests of a limit
Bugs 12, 13, 14, 53, 72, 74, 259 and 261 were not fixed. Their tests used to demand the right outcome and fail, and now demand today's. So they are not as strict, and can't be.
Each keeps the old fault, and the review knows of no remedy that would not break another promise. [The limits](../docs/limits.md) give the reasons.
Seven hold both sides of their bound and the true report. That of bug 74 is loose: it allows two minutes for a backlog that takes 25 s.

Bug 113 is fixed by a 429, which its test now accepts for up to a second. Bug 300 is fixed only where stations have measured the outage, and the rest is a limit.

## Weaker, and left so
- **A replaced key can complete a revocation** (part of bug 59) until the renewal, and among three a liar can for ever (43). These are true limits. The certificate is just like one that carried behind a cut, and to void it sooner would bring a revoked grant back.
- **After a plain grant, an accomplice can still halt the nation once** (the rest of 59). `TestAReplacedKeyHaltsNobodyThroughAnAccomplice` passes only because it now ends the theft with a new life.
  That is sound: `TestEachPartnerHasOneSayOnWhatCameBeforeANewKey` demands a halt for the same bytes, so both could never pass.
- **A nation that loses its key after the grant is not heard** (134). It can't be told from a thief.
- **A silence of 1.6 to 4 s now ends in a refusal,** where the order used to wait. The refusal names who was silent, and isn't final.
- **Nothing bounds a lender's asks from all nations together.** The allowance did. The bound is now for each honest nation, and a lender enforces none.
- **Partners or stations that keep faltering** hold up each order that needs them, for 2 s and 10 s. They used to do so for only a fifth of the time.
- **A silent connection lasts 30 s,** and a starved leader doubts a station for as long as it is starved. The detector still gives a peer up within 2 s, and `TestStationsThatKeepFalteringHoldUpAnOrderOnlySoLong` bounds each order's wait at 11 s.
- **`orders_run` and the auditor's `grants_run` each have one more excuse:** a disk lost before any quiet contact, and a first boot that was still in safe mode. Each needs the logs to show that, and `ran` judges what the desk is told. The second ends once every nation has had a contact, as after a restart.
- **A majority of lying nations can hold a cold start back,** though never behind its ledger. That is the price of not believing a bad time server, and they could revoke the nation anyway.
- **`second-restart` waits 20 s** for its second crash, and not 3. The scenario `early-restart` has the early crash under load, and wants the replica to wait and say why.
- **The test of a rollback of all disks waits for the copy.** An order of the last moment can go with every disk that had it.
- **A restored nation's open orders expire,** where an administrator's word let them run. They are reported truly.
- **`TestAPartnerThatIsPausedOrSlowCausesNoFinalRefusal` was eased after it failed,** and rightly: it forbade a grant that took two round trips of 3 s. A no still has 2 s.

## Does a converted test still fail without its fix?
Each rule was taken out alone, with Go's `-overlay`. A trial builds its own program, so it needs that flag in `GOFLAGS`: without it one seemed to pass.

| rule taken out | failed |
|---|---|
| a run is reported `time_unsure` (bugs 12, 73) | `TestAFrozenSatellitesLateRunIsReportedAndIsItsLast`, `TestARunIsReportedUnsureIfSlowMessagesMayHideAWrongClock` |
| a boot drops what an earlier one may have run (70) | `TestNoOrderThatRanSaysThatItDidNot`, `TestAnEmptyBootDeniesNoRunOfTheFirst`, `TestAnEmptyBootRunsNothingThatTheFirstStartedEarly` |
| safe mode, and its count of votes (4) | `TestAnEmptyBootRunsNothingUnderARevokedMandate`, for each |
| a former boot's refusal is not believed (4) | **not the converted test,** but `TestAFormerBootsRefusalEndsNoOrderThatTheNextWillRun` |
| a nation follows its stations' time (173) | `TestANationWhoseEveryClockWasStoppedIsRightOnceItHearsItsStations` |
| a pair answers for its member (32) | `TestAReplicaRestartsWhileAnotherIsLongDead`, `TestACleanRestartAmongFiveNeedsNoAnswerFromTheDead` |
| a mere majority ends no roll call (193) | both `TestACopyOfAStoppedDisk...`, `TestACopyOfACleanlyStoppedDiskIsAnOldDisk`, `TestWithNoPairAStartWaitsForTheDeadOrAnEmptyDiskInItsPlace` |
| grants go through the sequence (201) | `TestTwoReinstatementsThatCrossLeaveTheNewKeyInCommand`, `TestThreeGrantsThatCrossBringNoOldKeyBack` |
| a renewal voids its motion (43, 59) | `TestALapsedVoteRevokesNobodyWithABackdatedOne`, `TestAReplacedKeyCompletesNoMotionFromBeforeTheGrant` |
| a process takes in a roster (59) | `TestARosterShutsOutAStolenReplicaKey` |
| a former life's key has no say (59) | `TestAReplacedKeyHaltsNobodyThroughAnAccomplice` |
| a backlog holds orders back (113) | `TestEveryOrderOfAFloodIsSentAtOnceToItsOnlyStation` |
| a measured outage is no gap (300) | `TestAnOrderForLaterOutlivesARestartOfBothItsNationAndItsSatellite` |
| a halted ledger believes no refusal (281) | `TestARestoredNationDoesNotBelieveARefusalThatALaterBootMayHaveUndone` |
| a new life waits for its witnesses (71) | `TestANewLifeGrantsNoQuotaThatItHadGivenAway` |
| a new life clears no hour that its former life could reach | **not the converted test,** but `TestANewLifeClearsNoHourOfItsFormerLifesOnALaterRuling` |
| a refusal names the missing | `TestNoOrderIsRefusedForStationsThatOnlyTheLeaderMayHaveLost`, `TestNoOrderIsRefusedOnOldNewsOfAStation`, `TestNoGrantCountsOnARevokedNationsContacts` |
| a silent lender gives no final no | `TestAnOrderThatWaitsOnASilentLenderIsToldSoWithinTwoSeconds`, `TestEachOrderWaitsForASlowLenderButNotForEver` |
| an order waits for a lender in doubt | `TestALenderThatIsSilentForAMomentStillLends` |
| a liar gets less patience | `TestALenderThatNeverSettlesHoldsUpRefusalsForLongOnlyPartOfTheTime` |
| no debit without witnesses (197) | `TestALenderThatLacksItsWitnessesSaysSoWithinTwoSecondsAndDebitsNoMore` |
| an answer that crossed a deed is not firm | both `TestAnAskIsNotSettled...`, `TestALenderIsAskedAgainIfOurLoanCrossedItsAnswer`, `TestWhatALenderHadPassedOnIsAskedForAgainOnceItIsBack` |
| a station may be in doubt (145) | `TestAnOrderIsNotRefusedForAStationThatIsSilentForAMoment`, `TestAStationInDoubtHoldsUpOnlyTheRefusalsThatItCouldChange`, `TestNoOrderIsRefusedOnOldNewsOfAStation` |
| an order waits while a key is looked for | `TestNothingIsRefusedForAKeyUntilTheLeaderHasLookedForIt` |
| an order waits for that station, and not for ever | `TestStationsThatKeepFalteringHoldUpAnOrderOnlySoLong`, for each; `TestAStationInDoubtHoldsUpOnlyTheOrdersForPlacesThatItCouldHelp`, for the first |

[virtual-time](virtual-time.md#planted-mistakes) has its author's planted mistakes for the tests that moved there.

## Checks that were changed after a failure, and are sound
- **`names_missing`** lets a refusal name witnesses that have voted to revoke the giver. They do sign nothing then, and a plant still blames those that would. It also lets one name those of a new life, in the hours that are still fenced.
- **`no_overlap`** ends a lost order when its satellite logs the new life. One that ran still counts for good, and `new_life` now forbids a run after that entry.
- **`new_life`** judges an id's last attempt. An earlier one is passed over only if it was made in the new life, or replaced before the loss.
- **`stale-epoch`** lends less than its first draft did. That scenario is new, and its fault is beyond those that are survived.
- **`TestPromisesHoldThoughTheTimeLeapsAndIsSetBack`** took every reason numbered from `REVOKED` up for a satellite's refusal, and so failed on an order that ended `executed` with `time_unsure`.
  Its report had come during a leap of 30 hours, so that was true. The walks now pass that reason, if the order ran once and the bounds hold its window's opening. `off_time` still fails them. This review made that change itself.
- **Drills** stop their satellites 2 s later. No check or deadline moved, and `runs_once` still judges how late a run is.

## Changes that no list has, and that are sound
- `TestASecondLaunchDeniesNoRunOfTheFirst`, `TestASecondLaunchRunsNothingUnderARevokedMandate`, `TestASecondLaunchRunsNothingThatTheFirstStartedEarly` and
  `TestASecondLaunchRunsNothingThatTheFirstIsBelievedToHaveRefused` now begin `TestAnEmptyBoot`. `TestALateLaunchAsksAgainForWhatWasBookedBeforeIt` and `TestALaunchWhoseClockWasAheadTakesCommandsOnceItIsSetRight` say `Boot`.
  `TestAStoppedDiskIsOldAfterAWordForACopyAmongFive` is `TestACopyOfAStoppedDiskSavesNothingBehindItsBackAmongFive`, and
  `TestAnOverruledBackupFromALeapPlansTheHoursThatItsLedgerWentBackTo` is `TestANewLifeFromALeapPlansTheHoursThatItsLedgerWentBackTo`. The lists only abbreviate these.
- `TestAnOrderIsNotRefusedForAStationThatIsSilentForAMoment` sends a desk's `Admit`, now that `Submit` puts nothing off. The order must wait for the station, where any answer but a refusal would do.
- The checks `saved`, `paging` and `retries` pass over an attempt that a higher one replaced. `attempts` demands that it was a retryable refusal.
- `runs_once` allows a frozen satellite's late run, by just the length of the freeze. That fault is new, and takes the place of about a quarter of the simulator's steps of satellites' clocks.
- The simulator no longer lends without witnesses at random, nor holds bookings back at random. The real detector and booker decide both, and gifts by hand still ignore witnesses.
- CI's long run repeats only the tests that the short one skipped, unless the switch enlarges a test of that package.

## Read last
Someone who wrote none of these read them at `9643789a`.

| change | verdict |
|---|---|
| `TestAStationThatCameBackWhileTheNationWasAwayCausesNoRefusal/killed` has a nation with no station | As strict about old news of a partner's station. It no longer shows that a nation grants after a restart with its own stations all dead, which was given up to end bug 280, and is a stated limit. |
| `node/silence_test.go` sends `Admit` | Stricter: the order must wait, where it only had not to be refused. |
| `ledger/property_test.go` lets an order that ran end `time_unsure` | Sound: it must have run once, with bounds that hold its window's start. |
| `no_record` in the check of promises allows a former life's retryable refusal | Sound: a lost entry may have granted its next attempt (bug 283). |
| [four checks of promises, and `stale-epoch`](replaced-tests-promises.md) | Sound by that page's account: each allows only what the documents promise, and two have a new plant. Their code was not read line by line. |
