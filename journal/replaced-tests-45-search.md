# Tests replaced with the search for places

| test | what changed, and why | what is as strict |
|---|---|---|
| `TestASearchForTheBestAngleDividesNoPassThatItHasFoundFull` | It is no longer expected to fail. Its made-up sky, in `accord_test.go`, now leaves out the passes that a `Sight` names as full | The same test. `TestASightLeavesOutThePartsOfFullPasses` holds the true sky to that |
| `TestTheOnlyUndisturbedGrantOfSeed60007665Runs`, an expected failure | The seed plays another run, and passes. It is pinned in `TestSeedsThatShowedBugs` | **Nothing.** Bug 1241 is not fixed, and no test shows it now |
