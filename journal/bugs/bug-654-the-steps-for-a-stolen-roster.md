# 654: the steps for a stolen roster lead to a `boreal recover` that can't work

**Found by** a model that tested the operator's tools, 3 runs of 3.

**Cause.** `recover` needs a commit, and replicas that have heard the thief's roster shut each other out until it is reclaimed.

**Fix.** The manual has the roster reclaimed under a plain grant first, and the new life asked for afterwards. That costs a second revocation and grant.

**Test.** `TestANewCharterKeyReclaimsARosterFromAThiefOfMostKeys` has the first three steps.
