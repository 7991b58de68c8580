# Bug 1121: a simulated witness knows of a satellite that its ledger lacks

**Found by** the simulator, in seed 7100400.

**How it showed.** `no_panic` broke: `testify` met a deed in its record for a satellite that had no lane.

**Cause.** The simulator opened pleas and words with the world's charter, which has the spare satellite from the start. A real replica opens them with its ledger's own edition, and so refuses such a plea. A ledger's fleet only grows, so what it has opened is still known when it is committed.

**Fix.** The simulator uses the ledger's edition, as the node does. No check changed.

**Test.** `TestSeedsThatShowedBugs/1121`. The seed panicked before the fix.
