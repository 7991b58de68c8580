# Tests that changed with the doors' defaults and words

| test | was | is | why it is as strict |
|---|---|---|---|
| `web`: `TestAPI/bad input` | An order without `duration_s` gets 422 | One with `duration_s: 0` does | Left out now means 4 s, as at the other doors. `TestAnOrderTakesItsDefaultsOnlyForWhatItLeavesOut` checks that |
| the same | An imager with a target gets 422 | A relay with a target does | An imager with a target is now an order. `TestAnOrderForAnOpportunityGetsWhatWasOffered` checks it |
| `bench/promises`: the bad requests of `administer` | A satellite with a target | A target at latitude 700 | Likewise |
| `trials`: `trial.submit`, and the requests in `batch_test.go`, `flood_test.go`, `old_news_test.go`, `rivals_test.go` and `time_test.go`; `deploy/alerts_test.go`; `cmd/boreal/deploy_linux_test.go` | Left energy or storage at 0, which booked none | Send `Exact()` | The same amounts are booked as before |
| `node`: `TestASearchSaysThatASightingCannotBeHadOnlyIfAnOrderWouldBeRefused` | An `Offer` without field names | With them | The same values |
| `web`: `TestAFieldTakesItsDefaultOnlyByBeingLeftOut` | A STAPI order with `Filter` `satellite = 3` gets 422 | One with `satellite <> 3` does | An order may now name one satellite. If `Filter` were ignored for its case, this one would still be granted |
| `console`: `TestShift/a no to a repeat doesn't end the doubt` | Waited for the words of doubt | Waits for them beside the repeat's no | The doubt now shows from the first lost answer on, so the old wait could end before the repeat |
