# Bug 1121: a simulated witness knows of a satellite that its ledger lacks

**Found by** the simulator, in seed 7100400.

**How it showed.** `no_panic` broke: `testify` met a deed in its record for a satellite that had no lane.

**Cause.** The simulator opened pleas and words with the world's charter, which has the spare satellite from the start. A real replica opens them with its ledger's own edition, and so refuses such a plea. A ledger's fleet only grows, so what it has opened is still known when it is committed.

**Fix.** The simulator uses the ledger's edition, as the node does. No check changed.

**Test.** `TestSeedsThatShowedBugs/1121`. The seed panicked before the fix.

**Checked** by a second model, which did not write the change. The seed panics with the three lines undone. By its reading, the simulator was wrong and no real replica can commit such a command.
A partner's come only through `Countersign` and `Earmark`, which open them with `Node.Edition`. That is the founding charter or the ledger's own, which is announced only after a committed batch. So the command follows the ruling in the log, and a backup that has the record has the ruling.
The controller also commits its own words, which list what it means to borrow by its ledger. A word keeps only earmarks that stand already.
The ledger itself does not check the satellite of a plea's deed again, so any new source of that command must.
