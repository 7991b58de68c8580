# Bug 683: after an unnoticed rollback, the first branch's blackout and policy were dropped

**Found by** a model that tested restores, in 3 runs of 3. Each branch announced a blackout and changed a part of the policy. The recovery read both, and kept only the second's.

**Cause.** Settings were merged only between lives. Within one life the later version replaced the whole list or policy.

**Fix.** The policy has [a date for each part](bug-684-a-late-policy-undoes-the-new-lifes.md). A list of closures names the versions that it came from, and each closure the version that added it (`ledger/lineage.go`).
Two lists of which neither came from the other are joined. A plain union would bring back what one branch had lifted, and a record of each lifting would have to last for ever, as a closure can.
Partners and satellites are sent none of this, so no protocol changes.

**Cost.** Up to 1 KiB for each list, in the ledger and in its copy.

**Still open.** Ledger 42's lists don't say where they came from, so an earlier one looks the same whether it was replaced or rolled back. The later then stands. So it does against a list that is over 128 changes older.

**Tests.** `TestBothBranchesSettingsCount`. `TestBothBranchesClosuresCountThoughLedger42MadeThem` is expected to fail.

**An attempt that failed** is the commit "Trace the lineage of ledger 42's lists by each holder's order", which the next one reverts. A holder has only one branch, so the reader gave each list the versions that its holder had shown before.
Both blackouts then stood. But take one history with no rollback, where one holder stopped before a lift and another has dropped its pieces up to there. They show the same two lists, and the lifted blackout came back (`TestAListOfLedger42ReplacesOneThatItsHolderNeverHad`).
Ledger 42's pieces don't say where they begin, and their hashes can't be checked without the entries. So no reader is right in both cases.
That is no proof for the rest: a reader could compare all holders' heads, and join lists only where one holder's pieces span the other's change. We did not build that.
