# Tests that were replaced

## Since `5fe0ea4c`
[The authors' lists](replaced-tests-45.md#the-authors-lists-since-5fe0ea4c) are beside [the review](replaced-tests-45.md#since-5fe0ea4c) by a model that wrote none of these. It made six strict again, and checked the five mends below.

## Since `39a8fefa`
The authors' lists are [at the end](#with-the-desks-return). A second model, which wrote none of these, [checked each](replaced-tests-45.md#from-39a8fefa-to-cdb37b84), and made five strict again.

## Since `5803657b`
[Those changes have their own file](replaced-tests-quorum.md), with a second model's verdict on each. Several are weaker.
A busy host changed [the drills](replaced-tests-busy-host.md) and [the trials](replaced-tests-busy-host-trials.md). A second model found several of those changes less strict. Both pages say what was mended, and what another model found when it checked the mends.
A second model found [the tests that changed with bugs 512, 793, 785, 858, 941 and 970](replaced-tests-lenders.md) as strict or stricter.

## Since `a16cec8c`
A second model, which wrote none of these changes, checked each of them. It went by the diff of every test, story and model, the auditor, the simulator,
the check of promises and `.ci/run`, and only then read the authors' lists. No Spin model changed. Of the wholly new tests it judged only [these](#new-tests-without-their-fixes).
Its own mends, and later changes, were [checked by another](#from-acbb9bc0-to-c760e1db).

### Weaker without need, and strict again
| test or check | what it had lost | now |
|---|---|---|
| `true_endings` and `orders_run`, outside | A blackout now stops a running order, so the old check was wrong. But any blackout that met the window excused `cut_short`, even one that was announced later | The satellite must have logged the stop, and the blackout must have been announced and begun by then. `TestOnlyABlackoutThatStoppedAnOrderExplainsThatItWasCutShort` shows that. No scenario was played with it |
| the auditor's `refusals_name_the_missing` | Its excuse for fresh elements was narrowed, but also gave the pilot ten seconds to hear of its own | The old bound holds too. `TestFreshElementsExcuseAPendingTimetableOnlyForAnHour` fails without it |
| `TestLosingMostDisksNeedsAnOperator` | The survivor's folder was no longer restored at another replica | It is |

### Weaker, and left so
| test or check | what it has lost, and why |
|---|---|
| `TestAFloodOfGrantsLosesNoneOfThem` | **Its workload was changed after it failed.** It no longer demands 50,000 grants in 15 wall seconds, and may flood for 270. Nothing promises that rate, and it failed on a slow disk with nothing lost. On losses it is as strict: none of at least 50,000, over 25 minutes and not 20. But it would pass if grants became many times slower |
| `TestBooksAgreeAfterARestoredNationHasHalted`, `TestNoOrderIsMissedWhoseContactNothingDisturbed` | They were expected failures on four seeds, and are deleted, since the new calls give every seed another run. `books_agree` and the verdicts of `grants_run` are unchanged. Bug 380 has two direct tests. Bug 381 was the simulator's own, and has none |
| the tests on real processes | A ballast in `launchtest` makes the test's own collector stall every link less often. No limit or load changed, and the nodes don't have it. Those stalls were a fault that nobody had ordered or recorded |

### The old one was wrong, and the new one is as strict
| test or check | why |
|---|---|
| `TestDamageCostsOnlyTheRestOfItsFile` | It demanded the loss of sound records (bug 506). `TestDamageToAnyByteCostsOnlyItsRecordAndShows` and `TestAWriterGoesOnFromBeforeDamageAndNothingAfterItIsErased` have both its cases, and are stricter |
| `TestOnlyAStoresCrashIsBlamedOnIt` | It demanded that a crash be forgotten before any scrub (508). It still demands that afterwards |
| `TestUpRunsAnOrderAndResumesHoweverItEnds` | Its check that a stop drains the ledger went with that drain. `TestTheNextRelease` and the fixtures show that an undrained folder opens |
| `TestASecondRestoreNamesTheReplicasThatWaitForTheFirst` | It relied on a replica that answers roll calls and can't call out (560). Now only its own roll calls are lost. The checks are the same |
| the story `an_outage` | It spoiled an order for stations that were only silent. It now forbids that, closes them, and demands all that it did |
| `TestAWatchShowsNothingOlderThanItsFirstState` | It raced the leader's look at the queue, and now runs in virtual time. It fails if a watch begins before its barrier |
| `TestSegmentsAreReceivedWhileTheDiskIsBusy` | It held a lock that a commit no longer holds, and now blocks the commit. It fails if a segment waits for the disk |
| the auditor's `endings_are_true` | A blackout explains `cut_short`, if it was announced and had begun when the satellite logged the stop. A lifted one counts too, since the satellite may not have heard |
| the auditor's room on the uplink | It counted a ruling in the sequence as no bytes (421), and now counts it like any certificate |
| missed cutoffs, and `TestMissedCutoffs` | For a window after the record's last contact, that contact was taken for its last chance. Only such windows are left out |
| the simulator's timetables | It delivered an older one after a newer, which a stream can't (381) |
| the simulator's imagers | They now look from their true orbits, as real ones do |
| `thinLink`, in the client's tests | Like a replica, it no longer limits a file of orbits to 10 s. No earlier test sent one through it |

### Stricter, or the same
- **The auditor** has narrower excuses for `loan_unconfirmed`, a lost ledger's earmarks, a deed that is credited and pending, and a rolled-back lender. It knows of revocations on added satellites,
  and reports the lost grants that `grants_run` allows. `TestOnlyAnOrderThatAwaitsItsLoanToTheEndMayRestOnAPendingDeed` and `TestWhatAKnownIssueExcusesIsStillReported` follow that.
  One scene of `TestTheInnocentGoFree` is now a violation, in `TestALostWitnessExcusesNoDeedThatIsCreditedAndPending`.
- **`.ci/run`** plays all five full-size drills on the disk again, and has dropped no step.
- **Upgrades.** `TestTheFrozenRulesWriteWhatTheLastReleaseWrote` runs on five fixtures and not one, and `TestAnAccordOfTheLastReleaseGoesOn` on six and not three. The earlier three are kept byte for byte.
  `TestTheNextRelease` also demands that no disk is set aside.
- **More checks:** `TestAnOrderThatWasSavedLateCanBeRetriedAndIsNeverToldToChooseANewID`, `TestAnOldLedgerDoesNotSayThatARetryableRefusalNeverRan`, `TestTheFleetChangesOnlyOnceEveryNationHasUpgraded`,
  `TestNoGrantCountsOnAStationThatIsTooOldForItsSatellite` and `TestDoor`.
- **Only calls or helpers changed:** `TestAMotionMeansTheSameAfterASatelliteIsAdded`, `TestAPageOfSTAPIsOrdersIsEmptyOnlyAtTheEnd`, `grantOn` and the list `fates`.
  So too these, which no author had listed: `TestTheNewestUsableEntryOfAFileCounts`, `TestTheDeskSaysOnlyWhatIsTrue`, `fetchUnseen`, the rig of package `peers`, and the simulator's fetch of stuck deeds, which follows the node's.

### New tests without their fixes
Nobody had seen these fail. Each did, once its fix was undone.

| bug | what was undone | tests that failed |
|---|---|---|
| 562 | revocations adding up, and reaching added satellites | `TestARevokedNationStaysRevokedOnAddedSatellites`, `TestAnAddedSatelliteKeepsRevocationsThatTogetherCoverEveryFounder`, `TestAnAddedSatelliteIsToldOfAnOpenVoteToRevokeOnSomeFounders` |
| 563 | the added satellites in `Mandates.covered` | the first of those, and `TestAGrantThatAnEarlierReleaseWouldRefuseWaitsForEveryNation` |
| 375 | the whole fix | `TestAGroupWhoseNewLeadersAreStarvedSettlesOnOne` |
| 380 | `Ledger.Stuck` | `TestAGiverGetsItsDeedFromAThirdNationOnceTheReceiverHasLostIt`, `TestALenderFetchesItsPendingDeedFromAThirdNation` |
| 517 | `Peers.Redialing` | `TestAPartnerIsBeingRedialedFromWhenItIsOverdueUntilItsFirstEcho`. **It never reads the status,** so the half of the fix in `viewPartner` has no test |
| 600 | the whole fix | `TestAnOrderForTheBestAngleWaitsUntilASilentLenderIsUpOrDown` |
| 421 | the whole fix | `TestARulingInTheSequenceTakesRoomOnTheUplink` |
| 509 | reading the secret at each use | `TestTheLauncherUsesTheSecretThatARestorePrinted` |
| 519 | the ledger's list of old stations | `TestNoGrantCountsOnAStationThatIsTooOldForItsSatellite`. It doesn't read the advice that a desk gets |
| 534 | each of its three parts | `TestFilesThatWereJoinedWithTheirByteOrderMarksLoseNoEntry`, `TestAnEmptyOMMSpoilsOnlyItsOwnEntry`, `TestJSONHasNoRawControlCharacter` |
| 534 | the API's refusal of an empty entry of the fleet's | It had no test. `TestAnEmptyOMMFailsAFileOnlyIfItIsOfTheFleet` is new |

### From `acbb9bc0` to `c760e1db`
Another model, which wrote none of these changes, checked each of them, and the three mends above. It went by the diff, and ran only what the table says.

| test or check | verdict |
|---|---|
| `TestAnOrderIsNotRefusedForGoodWhileItsLendersWitnessesComeBack` | The old one was wrong to forbid naming a silent bystander (567, 626). The new one allows `partner_unreachable` only for that bystander, and also demands a retryable refusal that names the lender as unwitnessed. **Its last attempt is easier:** it waits for all links and feeds, where the borrower's link to the witness was all that had raced |
| the story `holds` | The old one demanded the early acknowledgment of bug 701. The new one is as exact, and fails without the fix. The story `an_outage` fails if every held order waits for its last 90 s |
| `TestWhateverPartnersCouldCoverIsFound` | Its twin had bug 571. Its seeds are the same, and grants and refusals must both still match |
| `bubble.Test`, in place of `synctest.Test` | No assertion changed, and without the race detector it is the same call. **With the detector these tests now have one processor,** as do parallel tests beside them, so it sees fewer interleavings. That is the price of avoiding its crash (626) |
| the race step of `.ci/run` | It has the same packages. With a stand-in for `go`, each of the four dealt packages' 308 tests was dealt once, and a failure of a hand, of the other packages or of a listing was recorded or ended the script. A hand may take 30 minutes, where a package had 10. The `-skip` no longer reached `node/feed`, so `TestEndlessClaimsFillOnlyTheirNationsRoom` ran too. It passed under the detector, in 4.5 s |
| the three mends above | Each is stricter than what it replaced. `blackoutExplains` looks only at the first blackout that meets the window, which can raise a false alarm but hide nothing |
| only helpers changed | `TestAnOrderForTheBestAngleWaitsUntilASilentLenderIsUpOrDown`, `TestOrdersWithNoDeadlineKeepNoLoanOfAnotherHour`, `TestASatelliteLeavesSafeModeThoughItNeedsARestoredNation`, `sendWrite`, `asOfLedger42` and the lint's list of layers check what they did |

## Since `164d889`
[Those changes have their own file](replaced-tests-since-164d889.md), with the verdict on each.

## The check of promises since `36f51d18`
The authors of images, flight notices, data and the fleet's change each changed [the outside check](../bench/promises/README.md). A model that wrote none of those read every changed line.

| check | the change | verdict |
|---|---|---|
| `true_refusals`, `cut_off_grants`, `places`, `final_refusals`, `true_advice` | They skipped any order whose range met a blackout, and so any order for a place while one satellite was closed | **Too wide.** They now leave out only the closed seconds. A new plant refuses an order that had room beside a blackout |
| `orders_run` | It left `station_outage` to `outages`, which took any station's outage as the cause | **Too wide.** No contact may be left at an open station within reach. A new plant blames a station that the order didn't need |
| `own_reads` | None, but a missing id can now get 409 `unknown`, and it looked only for 404 | **Had become weaker.** It looks for both, with a plant |
| `data`, which is new | Any fault anywhere, even a stall, excused `unknown` | **Too wide.** That satellite must have stopped, and a plant has a mere cut |
| `true_view`, which is new | An ideal imager's grant could lack its `view` | It no longer can |
| `orders_run` for `blackout` | Left to `blackouts` | As strict: the window must lie in one that was announced |
| `ends` | Its rule moved into two functions | The same rule |
| `in_view`, `places`, `true_refusals`, and the search for room | They go by the order's limits and the satellite's slew | The same 47.5 and 40 degrees with no limit, and the same seconds with no slew. `lit` holds the angle shown against the one asked for |
| `stale_epoch`, `within_quota` | They cover the slew | Stricter |
| `true_refusals`, and the search for room | They leave out a satellite from the proposal to retire it | Sound for `--at now`, the only kind that is played. It is 2 s earlier than need be |
| `sealed_in_time`, and all that use contacts | Contacts in an outage are left out | Sound. With no outage nothing changes |

The same model made these allowances. Another read them as they are now, and ran nothing. The first three went with earmarks. The fourth is sound, since it goes by the satellite's own least cost.
The last is sound, though it dates such a vote from when it was sent, which may be too early.

| check | now allows | bounded by |
|---|---|---|
| `witnesses`, `whole_transfers` | A deed waits while a witness shows a third nation's earmark on its slot, and that nation is away | `earmarks`, and a plant whose holder is in touch |
| `within_quota` | An order rests on a deed that a lost ledger forgot, if it ends still awaiting that lender | A plant in which it runs |
| `orders_run` | It leaves `loan_unconfirmed` to `promised_loans` | That wants a fault at the grant and at the window. Two plants |
| `true_refusals` | 422 for an order that names less than its satellite's least cost | The API says so. `images` (seed 8102) had wrongly broken on 31 such orders |
| those that ask whether a witness has voted against the giver | A vote that got no answer counts if the final list of motions has its voter | In a starved `crisis` (seed 8101) one was taken though all 15 tries failed, and three checks wrongly broke |

The plant for `no_storm` has 6,000 asks, and had 3,000. Those were under the limit whenever they fell across two spans of 5 s. The limit is unchanged.

## Bugs 173, 201, 284 and 302
A model that wrote none of the changes from here on read them at `654432c3`, with every line that tests, the auditor and the simulator have lost since `36f51d18`. It ran nothing. The verdicts are its own.

| expected failure | what took its place |
|---|---|
| `TestANationWhoseEveryClockWasStoppedDecidesNothingByTheOldTime` | It gave the keeper no input that differs from no fault, so only a keeper that never tells the time could pass ([the argument](bugs/bug-173-windows-in-the-past-after-a-thaw.md#the-last-half-second)). `TestAfterAnySignOfAThawNothingIsDecidedByTheOldTime` demands the same after each sign, and `TestAThawWithNoSignCostsOnlyTheOrdersOfAQuarterSecondWhichEndTruly` holds the limit |
| `TestAmongThreeNationsReinstatementsThatCrossLeaveTheNewKeyInCommand` | A limit now. `TestALateReinstatementGivesAReplacedKeyNeitherSatellitesNorTheVoice` has the same crossing, in both orders, and the grant that mends it |
| `TestAmongThreeNationsGrantsThatCrossBringNoOldKeyBack` | Likewise, `TestAmongThreeNationsTheLastOfGrantsThatCrossCommands` |

What is left of four bugs was made a limit, which should mean that it can't be fixed.

| bug | verdict |
|---|---|
| 173 | **Justified.** The old test could not be passed, and the new ones ask all that can be. The bound is tested only with stations that answer, and only for orders that end within the second. |
| 201 | **Not justified.** No rule changed. Both tests that are said to take the others' place were there already, and assert the faulty outcome, so two tests were simply deleted. A fix is known, and was declined for its cost, as for bug 129, which is still a known issue. |
| 284 | **Justified for orders,** and its expected failure now passes unchanged. **Not for transfers:** [a delivered deed](earmarks-review.md) is a trace within reach, and halts nobody. The auditor's excuse is as wide as before, and only has the number 60 now. |
| 302 | **Acceptable.** A new life could fetch the deed, so this is no true limit. But no quota is at stake, and it lacks the last second's orders too. The limit's test is that of the fix. |

## Since ledger 41
| was | is | why |
|---|---|---|
| `TestACutOffNationOfSeed36010535AnswersWithinTenSeconds`, expected to fail | `TestNoRunOfElectionsPutsOffTheAnswerToAnOrderWhoseLenderFalters` | Any change of a rule moves a seed. The seed passed with the fix alone; the new test shows its cause, and fails without the fix. |

**Stricter:** it allows 6 s where the seed's check allowed 10, and that check's limit is unchanged.

## Bug 293
`TestEveryUndisturbedGrantOfSeed36009745Runs` was an expected failure of one seed, which any change of a rule plays differently. It passed with the fix alone.
`TestANewKeyGivesTheTimeForWhatTheOldOneLoaded` stages its cause. The check `grants_run` is unchanged.

**Sound:** the order must run, once. Neither this seed nor the one above is played any more.

## The auditor's floor
`needless` now allows for [the floor that lenders must keep](needless-refusals.md#the-auditor-had-another-floor-than-the-ledger), which is higher than the one that it knew.
Two clauses of `TestNeedlessAllowsForTheFloor` moved to the new edge, one is new, and the twin follows.

**Looser, and right:** the ledger and the manual have that floor, and each clause still tests both sides of its edge. But `needless` falls with no change in what desks get, so it can't be compared with earlier figures.

## The recorder
- The story `late` now ends one contact with a sign-off, since a satellite keeps an outcome until its data has left. It still ends in `no_record` after two days.
- `expectOutcome` and `TestHardwareLimits` pass over the log's new lines about data. The latter empties the recorder by `SignOff`, which replaces `Downlink`.

**As strict:** the same outcomes are demanded.

## Direct delivery
| was | is | why |
|---|---|---|
| `TestARefusedDeedHoldsUpOthersOnlyUntilItIsStalled` | `TestARefusedDeedHoldsUpOnlyItsOwnSlot` | It wanted other slots' deeds to wait, for borrowers that went by the lender's highest number. Since ledger 41 they go by the slot. It now wants those deeds to pass at once, and loans to stop in the stalled slot alone. |
| `TestALaterDeedWaitsForOneWhosePleaFailedAndNoBadCountersignatureIsUsed` | `TestAnotherSlotsDeedPassesOneWhosePleaFailedAndNoBadCountersignatureIsUsed` | Likewise. The deed with the bad countersignature must still be pending after 5 s. |

**Both as strict** for the new rule. The second doesn't show the first half of its name, since it would also pass if the later deed waited for the stall. The first test shows that.

## Searches for places
`TestALoneOrderIsSearchedForAheadOfBatchesThatCameFirst` counted every order that was answered by the time that the lone one was, even those decided after it in the same commit.
A leader that searched faster therefore failed it, with 244. It now counts those with a lower serial, against the same limit of 80.

**Sound:** serials give the order of decision, which is what it is named for.

## The fleet
No test was replaced. Only where a retirement was proposed, the auditor and the check of promises expect no grant beyond it, and the auditor counts an order that it withdrew as not due.
The first run of the scenario `retire` broke `true_refusals` twice, because that check counted the retired imager's sightings against `not_visible`. It now leaves that imager out.
`TestSignaturesCoverEverythingButAddresses` frees `RetiredAt`, which no charter's file can hold.
`darkness_is_true` counts an added satellite only once the nation has heard of it.

**Sound.** An order's own word `retired` excuses it, but `retirements_hold` blames that word where no retirement covers the order.

## Earmarks
| was | is | why |
|---|---|---|
| The models `holds_place_lender`, `_borrower` and `_waits` | `earmarks_lender`, `_borrower` and `_waits` | [The rules changed](earmarks.md). The two searches of waits that hold take 25 s each, and need `-all-searches`. |
| The tests of `control/delivery_test.go` | The same, with witnesses that hear no word | Otherwise an earmark would grant the order, and no delivery would be tested. |
| `within_quota` let no grant rest on a deed that stayed pending | One may, if it ends still naming that lender in `awaits_loans_from` | It was granted on the promise. `endings_are_true` now blames such an order if it was sent up, or expired with no fault. |
| `within_quota` blamed any deed that was made in an overdrawn hour | Only one that gives some of the overdrawn resource | An order on a promise overdraws its hour, and the nation may still give seconds. The grants are judged as before. |
| `transfers_are_whole` let a deed wait only for its parties and witnesses | Also for a third nation that was cut off or stopped within a second of having an order for that hour under way | Its earmark stands until it is back. |
| Neither that nor the simulator let a deed wait for a nation that had lost its ledger | It may if that nation ordered for its hour, and in the simulator only if it has halted and the witnesses keep its earmark | A halted nation may have granted on that earmark. Seed 38200087 showed it, at `e90123cb`. |

| change | verdict |
|---|---|
| The models | As strict for safety. **Weaker for waits:** CI ran two searches that must hold, and now runs none. The case of two lenders is gone. |
| The tests of delivery | As strict. |
| `within_quota`, for grants | Sound, since such an order is blamed if it was sent up. **The new excuse for `loan_unconfirmed` is too wide:** any one witness that was out of touch for a moment will do, though that stops no deed. |
| `within_quota`, for deeds | Sound. The step that overdrew the hour is still judged. |
| `transfers_are_whole`, for a cut | Sound, though wider than need be: the order may have needed no loan. |
| The same, for a lost ledger | Exact in the simulator. **Too wide in the auditor:** any order that the nation ever sent will do, an order for a place covers every satellite, and a new life doesn't end it. So such a run hardly checks that pending deeds come through. |

## Reports that share a commit
`TestCommandsThatComeDuringARestShareABatch` went with the proposer's rest. `TestCommandsShareATicksBatchUntilAnOrderNeedsThem` tests what took its place. Neither is a fault test. **Sound.**

## The simulator's own checks
- Seed 37001230 broke `darkness_is_true`: its nation's one clock was so far ahead that the lit sighting had passed. The check allowed a flat 900 s. It now also goes by the skew that the simulator recorded, while that lasts.
- Seeds 37000550, 37002110 and 37003080 panicked in `one_chain`, which parsed every deed by nation 0's fleet. It now uses the largest that any nation knows. It judges the same.
- No seed of the first 300 found the planted bug "a frozen satellite's late run is plainly executed" any more. The hunt is unchanged. Freezes now come just before a run, and take a quarter of the forward skews of satellites. Seed 39 then found it.

The first is **sound:** it allows just the recorded skew, of that nation. The second is **as strict.** The third changes a workload, but to find a bug and not to hide one.
It **loses some cover:** a freeze now seldom comes at a random moment, such as in a contact.

## Changes that were not listed

| change | verdict |
|---|---|
| `cut_off_keeps_granting`, `working_nations_grant`, `refusals_name_the_missing`, `orders_end`, `grants_run` and `needless` allow for blackouts, outages, wrong orbits and slew | The same in a run that has none of those. In one that has, they are generous: a wrong orbit of any satellite excuses a `timetable_pending`. |
| The first two allow `timetable_pending` just after a satellite is added | Sound: the manual says so. |
| `honest_is_believed` blames no incident in the seeds that have liars | Those seeds are new, so nothing is lost. But it could still judge their honest nations. |
| A quarter of the seeds from 1,000,000 use the physical fleet, and ordinary seeds may have flight notices and changes of the fleet | More kinds of fault. An old seed no longer plays its old run. |
| `TestSmoke` lets five more checks judge nothing | Sound: all are new, and need the physical fleet or a closure. |
| `TestOneOrderLongerThanABlockBringsTheSecondsForTheNext` became `TestALongOrderBorrowsItsWindowAndAtMostAMargin` | It demands the opposite, since the policy changed. No fault test. |
| The test of the garbage collector's setting, and STAPI's of an order's defaults | They follow changed rules. No fault tests. |
| `TestEveryFormGivesTheSameElements` compares only the name and the elements | It expects of those what it did. |
| The controller's test rig wakes every partner when a log spreads, and its witnesses now use their ledgers | Sound. The waking is a little kinder than a node, which wakes its controller only for a batch that concerns it. |

## With the fix of bug 330

The auditor's `refusals_name_the_missing`, and the same check in `bench/promises`, now allow `timetable_pending` for one mission hour after a nation has heard fresh elements of a satellite that the order could go on.
They had demanded the final refusal that was the bug. Nothing else in them changed.

A second model read both as they are now. **Looser, and right:** the excuse needs elements for a satellite that the order could go on, and ends an hour after they were heard. The auditor has cases on both sides of that end.

## `transfers_are_whole`: a deed that is credited and pending
The check now passes one whose giver has lost its quorum of witnesses with their ledgers ([bug 357](bugs/bug-357-lost-pleas-and-lost-answers.md)). `within_quota` lets an order count on a promise that its lender lost ([bug 355](bugs/bug-355-a-promise-that-its-lender-forgot.md)).

A second model found that **both excuses are gone.** `TestALostWitnessExcusesNoDeedThatIsCreditedAndPending` and `TestNoOrderMayRestOnAPromiseThatItsLenderLost` now demand the blame.

## With the fixes of bugs 832 and 890
A second model, which wrote neither fix, read each test as it was and is. It ran the first two with the fix of 890 undone.

| test | change | verdict |
|---|---|---|
| `TestAHaltedNationEndsNoOrderThatMayRun` | It demanded `no_record` after the window. It now demands that the order is open, and still that a receipt makes it `executed`. A queued one must end after a week. | The old one demanded the bug. **But the new one had lost two things:** that a held order ends with no receipt, and that a receipt corrects that ending. With the rule for the first taken out, all the ledger's short tests passed. `TestAHaltedNationGivesUpAHeldOrderAfterAWeekAndALateReceiptCorrectsThat` now demands both, and fails without that rule. |
| `TestARestoredNationDoesNotCallAnOrderThatRanExpired` | It allowed `executed` or `no_record`. The order must now end `executed`. | Stricter. **But it shows neither bug 890 nor the one in its name:** it passed with 890's fix undone, and both forms passed with a halted ledger that calls such an order `missed`. Probably the copy brings the ending first. Only the test above guards those rules. |
| `TestARestoreBringsNoRevokedBootstrapSecretBack` | Its last step demanded that the new secret makes a token. That must now get `halted`, and the token must work. | Stricter, since the old one never used the token. What it demands of the revoked secret is the same. |

## With the fix of bug 950
`TestARevokedSecretRemovesNoStationWhileNoneIsHeard` would have passed on the new 503, though the station is removed. It now also demands that the station stays, and is still expected to fail. That only adds a check.

A second model read both forms and ran the new one. **As strict:** it still demands the 503, and fails only because the station is removed.
While it is expected to fail, a return to 200 would not show here, but `TestARosterThatNobodyElseHasIsNotConfirmed` guards that.

The script of bug 951 now accepts an old roster that is marked `incomplete`, and demands that `roster save` fails or warns. **Looser, and sound:** the bug was an old answer with no mark.
It still exits 1 with ledger 43. But the mark now excuses the control too, which so no longer shows that the current disks list the new key.

## With the fix of bug 831
`TestAStandInsBlackoutOfLedger42EndsWithTheReinstatement` now makes the stand-in's own list one of ledger 42's too. It had left that with ledger 43's mark, which is bug 831's case and must count.
`StripClosures` keeps the version of a nation's own list, as ledger 42 did. The test expects what it did.

A second model ran both forms. The old one now fails, rightly: it demanded that an order runs in a blackout that its stand-in had marked as lasting.
**The new one is as strict** for the rule in its name. It fails if the satellite or the ledger ignores the mark, or if a stand-in marks its list after its term.
The old form's case, a partner that upgrades only after the reinstatement, now has no test that demands the refusal.

## With the fix of bug 988
`TestAFullKeeperDropsNoPieceThatItHasJustConfirmed` sets its room of 64 KiB on the keeper, where it gave that a spool. A second model, which did not write the fix, read it as it was and is. **As strict, and a little stricter:** the room, the pieces and the demand are the same, it must now pass, and the keeper opens its own spool, so its choice of what to keep is tested too.
With a station's age to keep set to 0, it fails as the old one did. The partner's case has the same 64 KiB, and fails with the expected words. Neither form notices a keeper that refuses every later piece, which `TestOnlyOldRecordsMakeRoom` covers for the spool.

## With the fixes of bugs 1060 and 1121
A second model, which wrote neither, read both changes and ran their seeds with each undone.

| check | change | verdict |
|---|---|---|
| the auditor's `working_nations_grant` and `cut_off_keeps_granting` ([1060](bugs/bug-1060-a-contact-that-was-planned-later.md)) | They count on no contact that a replan gave the nation after the order was sent. | The old ones blamed a true refusal. **Looser in form, and as strict in 120 seeds:** no order lost its plain window. |
| the simulator's witnesses ([1121](bugs/bug-1121-a-simulated-witness-knows-too-much.md)) | They open pleas and words with their ledger's edition. | The old ones did what no replica does. **As strict:** no check changed. |

## With the desk's return
[What changed with `567762f6`](replaced-tests-desk.md) has a file of its own. The console's tests now have a window of 1280 by 800, where it was 1400 by 900. None of these is a fault test:

| test | change | what shows the same now |
|---|---|---|
| `TestTheDeskSaysOnlyWhatIsTrue` | A search no longer stops at 12 hours, so it wants "These are the first 40" and "as far as orders reach". | Its step for tomorrow wants "There are no more in those times". |
| `TestShift` | It aims its click for the new map, and waits for the place to be picked. Its order by keyboard names the place, and then pans. Before its vote it awaits the new alarm for an open motion. | The same steps want the same answers. |
| `TestASecondPressOfAnnounceIsTheSameWrite` | Each press is awaited until it has been sent, since the console now counts the orders at stake first. | It wants the same presses and writes. |
| `TestFilesComeWithThePolicy` | It fetches `generated/coarse.json`, since `land.json` is gone. | The same. |

## Drills on several machines strike processes too

`TestAnAccordSpreadOverMachinesIsCutOnScheduleAndAudited` demands all that it did. Its workload has gained a history of 300 orders, a leader's death and a station's pause, which it must find in the record.
Its clock starts after 55 s instead of 40, since the history is booked before that.

## The node, with the desk back

- 567762f6's `TestAllPartsOfABatchBorrowInOneRoundTripAndAreDecidedInTurn` is now `TestAllPartsOfABatchBorrowAtOnceAndAreDecidedInTurn`. It allowed 30 ms beyond a loan of two crossings,
  and allows 30 beyond today's three. It takes 123 ms, and two parts in turn would take twice that.
- Its two tests of earmarks at a witness did not come back, and nor did the code that they tested.

## Charters, with small shares

- In `charter/deal_test.go`, the property test that drew any shares now draws either way to deal small ones. The other properties, and `TestTheDealChangesOnlyWithTheVersion`, name `spread`, which is no longer a draft's default. The latter's digest is unchanged.
- `TestTheScreenPassesEveryStepThatHasAView` judges the new, earlier screen too.

## The desk's routes
None of these is a fault test. `journal/replaced-tests-desk.md` has the two tests of the API and the commands that were deleted or renamed.

| test | change | what shows the same now |
|---|---|---|
| `TestALateCopyOfAnyWriteChangesNothing` | Three new POSTs that save nothing need no case in it. It has seven more cases. | `TestARehearsalChangesNothing` checks those three. |
| the tour's `orders.txtar` | A file with an invalid row now sends nothing, so its second order is one that is refused. | The invalid row has a step of its own, with the same message. |
| `TestATimeoutBoundsEachStepOfALongCommandAndNotTheWhole`, `TestAWatchEndsAsItsNationHalts` | They call functions that have been split or have new arguments. | They demand the same. |

## Lending, with the desk back

No test of 39a8fefa was removed or changed in what it demands. `TestAnOrderThatBorrowsASecondAtATimeIsAnsweredInTenSeconds` is no longer expected to fail.
Five tests of 567762f6 went with the rules that [did not pay](lending-after-the-desk.md): those of `counted_floors_test.go` and `fallback_test.go`, and `TestAnotherLenderIsAskedAsSoonAsAnAnswerIsOverdue`.
So did its seed for bug 421, which has `TestARulingInTheSequenceTakesRoomOnTheUplink`.
## Streams that prove their end

`TestABackupGoesWhereItsNameLeads` and `TestABackupWaitsForNoStation` had a stand-in replica send `{}` as its backup, which the client now refuses. It sends an empty backup with a true end, and they demand all that they did.
So do the stand-ins of `TestAStreamOpensAtAnyReplicaThatHasRoomOrSaysThatItDidNot` and `TestABackupWaitsForANationThatHasJustStarted`, which sent an event and nothing. Those of two tests of exports end their CSV with its empty line.

## With [streamed rounds](streamed-rounds.md)
`TestARoundGoesToAQuorumAndToTheOthersOnlyIfThatIsLate` demanded that a change goes to only two stations of three, which is the design that was given up.
`TestAChangeGoesToEveryStationAtOnceAndWaitsOnlyForAMajority` demands all three, and no wait at all as one fails, where 20 ms were allowed. Its demands on a minority and on a missing majority are the same.

The rig of `node/offsite` now serves the stream, so its stations' slow disks delay each flush and not each call. Its `confirm` also tells the gate that the change is stored. No other test's demands have changed.

## With the fixes of bugs 505 and 1160
- `TestARevokedSecretRemovesNoStationWhileNoneIsHeard` and `TestARemovalOfStationsInAHaltDropsNoOrderOfTheFolder` are as they were, and must now pass.
- `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete` accepts its loss with proof of the key. It had done so with a token alone, which was bug 505. It demands the same of the lists.
- The script of bug 1160 follows the refusal's advice if a removal in a halt is refused, and has a third form. Its verdict is the same, and the build before still fails each form.
