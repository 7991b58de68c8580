# 659: a `close` while the time is ahead erases earlier blackouts

**Found by** a model that tested the operator's tools, 3 runs of 3. After `set-time`, a partner was granted a window within one.

**Cause.** A list was published without what was over by the ledger's time, which could yet be set back.

**Fix.** Closures are forgotten by the settled time, as other records are.

**Cost.** While a leap can be undone, those that it has passed count among a list's eight. The refusal names one to lift.

**Test.** `TestAClosureAtATimeThatIsAheadErasesNoOther`.
