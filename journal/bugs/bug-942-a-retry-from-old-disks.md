# Bug 942: a retry was answered from old disks

A model that tested the fixes of bugs 856 and 860 found it on real processes, in 3 runs of 3.

**How it showed.** A nation on old disks had halted, and was reading its copy. For 0.7 s, a repeat of a cancelled order got 201 `accepted`, also with a revoked token.

**Cause.** Reads wait for the copy, but orders didn't, and `screen` answered a known id from the archive. A repeated cancellation did the same for an order that had ended, as in a refusal whose next attempt was granted.

**Fix.** While the ledger awaits its copy, both get 503 `halted`. The ledger decides that, and not the door, since a halt may come between a door's check and the commit. Only the answer changes, and nothing that is stored.

**Test.** `TestNoRepeatIsAnsweredBeforeTheCopyIsRead`. A first try at the door, with one station of two up, passed without the fix: a nation that has heard too few stations takes no orders at all.

**Cost.** Those repeats wait for the copy, as reads do.

The script is `bench/bugs/942-retry-shows-an-old-order`.
