# 650: setting the time back, after any change of a roster, kills the nation

**Found by** a model that tested the operator's tools, 3 runs of 3. Every replica panicked as it applied the entry, and again at each restart.

**Cause.** `setBack` loads the ledger afresh, and gave `Load` the charter as the rosters had changed it. `Load` applied them a second time.

**Fix.** It loads from the founding charter. No other caller made that mistake. It costs nothing.

**Test.** `TestSettingTheTimeBackKeepsTheRostersAndTheFleet`.
