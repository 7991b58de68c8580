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
