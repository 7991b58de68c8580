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

## Review
A reviewer tried it on real processes. There were ten foundings, of three and of five, with one or several founders, and the odd charter at the founder, a minority or a majority. No two charters served together,
and each group became ready once the odd replicas were restarted alike, with no disk touched. If the founder and a majority agree, they serve meanwhile.
These held too: a wiped or newly founded odd replica beside a serving group, also when vouched for; two wiped disks, one of them odd, and a word for the third; five restores;
charters whose addresses differ at each machine; and `boreal up` resumed on other ports with a wiped disk.

One thing broke. Programs with ledgers of versions 36 and 37 still founded one group, for the same cause, and all three became ready. The ledger's version is now among the rules (`ledger.Rules`), and the disk is of format 5.
No test showed that a node passes its rules on, or kept their wording, on which every disk now depends. `TestAReplicaWithAnotherCharterOrLedgerStaysOutOfAFounding` does both.
A program from before this bug's fix compares nothing, so it can still join a founding if its wire version is the same.
A second reader found nothing wrong in the review's mend, by the code.
