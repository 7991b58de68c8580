# 561: a nation's only replica grants after it was replaced

**Found by** a model that followed the runbook on real processes, 3 runs of 3. The old site answered 201 for orders that the nation never had, though its `/readyz` said that its key was replaced.

**Cause.** Being replaced changed only the status. Among three replicas the siblings shut the old one out, but a lone one needs nobody to commit.

**Fix.** Every proposal and every read of the ledger passes `checkServing`, which fails once the process has heard of a new key or address for itself.
Two things still work there, because the runbook's next step needs them and no sibling can serve them: `roster save`, and a repeat of the change. Partners can still ask it about a key.

**Cost.** A nation of one replica answers 503 from the change until its restart.

**What this leaves.** A site that has not heard of its replacement, as in a cut or just after a thaw, still grants. Only an answer that waits for a quorum of stations can end that, so it is part of bug 502.

**Test.** `TestANationsOnlyReplicaAnswersNothingOnceItIsReplaced`.
