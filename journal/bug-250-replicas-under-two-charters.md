# Bug 250: replicas with different charters formed one group

## How it showed
A tester of the operator's tools found it, in 4 runs of 4. At a founding, one machine still had an earlier signed edition of the charter, with the same keys and another share.
All three replicas became ready. Orders that got 201 at that one had other windows at its siblings, and two were 404 there.

## Cause
A ledger names its charter only from its first entry on. Before that nothing compared charters, so each replica applied the same log under its own.

## Fix
The last 24 bits of a history's id are a checksum of the nation and the charter, set when the founded or restored disk first starts (`replica/history.go`).
A replica that was started with others stays out of that history, and says why. No message changed.

We first wrote the fingerprint into the founded state. That missed a nation that founds every replica, unless each then drops its own founding, and was given up.

## Tests
`TestAReplicaUnderOtherRulesStaysOutOfAFounding` fails without the fix. In the tester's case the nation now doesn't become ready, and its control runs as before.

## Cost
The replica's disk is of format 4. A founding with an odd replica can wait until that one is started like the others. A history's id has 40 random bits, where it had 64.
