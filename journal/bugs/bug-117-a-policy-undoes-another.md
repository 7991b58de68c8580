# Bug 117: a change of the policy undid another that it didn't touch

## How it showed
A tester of the clients found it, with no fault. Of 50 pairs of changes that were sent together, 15 lost a longer retention at the API, and 23 lost a bar or a reserve on the command line. All were answered as saved.

## Cause
The API and the command line each read the policy, changed it and wrote it back, outside the log.

## Fix
The ledger itself fills in a retention that is left out. A policy has a `revision`, and one that names a revision replaces no other. The command line sends the one that it read, and starts again after a 409.

## Tests
`TestAPolicyThatLeavesTheRetentionOutUndoesNoChangeToIt`, `TestAPolicyReplacesOnlyTheRevisionThatItNames` and a case of `TestCommandsDoWhatTheirFlagsSay`. The tester's case lost nothing in 100 pairs.

## Cost
A new field in the ledger and the API.

## Review
Held. Five writers raced by revision at three real replicas, while the leader was killed five times. Of 1,944 changes that were saved, no two had replaced the same revision, and none of 1,466 that got a no was seen to take effect.
The test of the retention is a race, and caught the old way in only 9 runs of 20. `TestTheLedgerItselfKeepsARetentionThatAPolicyLeavesOut` now holds the ledger's part every time. The other two tests fail without the fix.
