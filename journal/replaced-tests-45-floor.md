# Tests replaced with the earmarks and the fleet-wide floor

## Earmarks

No witness keeps an earmark any more, and no borrower sends words.

| test | what became of it | what is as strict |
|---|---|---|
| `spec/earmarks*.pml` and their four tests | Deleted with the protocol | `loans.pml` is the model of today's loans |
| `ledger/earmarks_test.go`: six tests of keeping, releasing and testifying to earmarks, and of a word's form | Deleted with the code | Nothing: the behaviour is gone, and the changelog has the step. `TestAnOrderOnAnEarmarkNeverRunsOnWhatItsLenderGaveToAnother` shows what holds without it |
| `TestANewLeaderKeepsTheEarmarksOfGrantedOrdersAndReleasesTheRest`, `TestAWitnessThatComesBackWithOldEarmarksIsToldAgain` | Deleted with the words | As above |
| `TestAHolderThatIsCutOffStopsOnlyItsOwnSlotsLoansAndIsNamed` | Is `TestAStalledDeedStopsOnlyItsOwnSlotsLoans`. The witnesses refuse the slot, so the stall takes the usual 5 s, and the refusal names the lender as unwitnessed | The same test |
| `TestNoRefusalIsFinalForSecondsWhoseLoanHasJustStalled` | Stalls its deed in that way too, and still asks 200 ms before the stall | The same test |
| Checks that no earmark stands, in the simulator, `expectAtRest` and one test of `node` | Dropped | None can be stored |
| `TestANewLifeStillAwaitsWhatItsFormerOrdersDid`, `TestNoOrderIsGrantedOnQuotaThatACutCanStillKeepAway` | Lost a check of words, and a field that was ignored | The rest is unchanged |
| `TestNoOrderRunsLateInSeed60007056`, an expected failure | The seed plays another run without words, and passes. It is pinned in `TestSeedsThatShowedBugs` | **Nothing.** Bug 1240 is not fixed, and no test shows it now. It is listed with 1124, which has the same symptom |

## The home half, and surveys

| test | what became of it | what is as strict |
|---|---|---|
| `TestABatchForOnePlaceFillsEverySightingWithFewSearches` | Its orders are routine, so each sighting takes 9 of 12, where it took 10 of 10 | The same test: the count is still exact |
| `steepestAtALender` (three tests), `TestABurstForOnePlaceTakesSightingAfterSightingInOneRoundOfLoans` | Their orders were routine by accident, and are now pinned or pressing | The same tests. `home_half_test.go` has routine orders |
| The floor's tests that committed a `Give` with `trial` | Call `Ledger.Survey` | The same tests. That of the cache makes a loan at each step, since a survey no longer fills it |
| Bug 1124's expected failure, which played seed 7501835 | The seed plays another run, and is pinned in `TestSeedsThatShowedBugs` | A test of the same name in `onboard` shows the bug's second case with no seed. The first case, which no rule can help, has none |

## Wires 11 and 12

They are refused at the handshake, so nothing waits for a partner or a station to upgrade from them.

| test | what became of it | what is as strict |
|---|---|---|
| `TestElementsThatComeTooSoonWaitUntilEveryNationHasUpgraded`, `TestTheFleetChangesOnlyOnceEveryNationHasUpgraded`, `TestNoGrantCountsOnAStationThatIsTooOldForItsSatellite`, the first step of the story `a_blackout_and_a_cut` | Deleted with the waits | `wire`'s test of versions refuses all before `OldestWire` |
| `TestAGrantThatAnEarlierReleaseWouldRefuseWaitsForEveryNation`, `TestALargeShareHasMoreRoomToLendOnceEveryPartnerAllowsForIt` | Lost their cases with an old partner, and have shorter names | The other cases are unchanged |
| `TestTheReleaseThatADisownedLogNamedIsForgottenInMemoryToo` | The ledger keeps no copy in memory | It checks the disk, as before |
| `TestAChangeOfTheFleetIsNotRefusedBeforeThePartnersAreHeard` | The vote is taken at once, where it was to be tried again | The same test |
