# Bug 684: a policy that was read late undid what the new life had set

**Found by** a model that tested restores, in 3 runs of 3. A first life barred a partner, and a second lifted the bar. The third barred it while the second's key was mislaid. When the key was found, the bar went.

**Cause.** A part counted as set only if it differed from the last policy that had been read. Nor could the ledger have known better: `boreal policy` sends the whole policy back, with the parts that it has only read.

**Fix.** Each part has the life and version in which it was last set, and a recovery keeps the later of each. That replaces the three-way merge.
A request says which fields it means in the header `Boreal-Sets`. A field in the body would have been refused by a replica of the last release.
To count every field as set would lose a former life's bar whenever the new life changed only its reserve.

**Cost.** A request that changes nothing now adds an entry to the copy. A program that sends a revision without the header sets only what it changes.

**Test.** `TestAPartThatTheNewLifeHasSetStandsThoughItDidNotChange`, and `TestAPolicySetsTheFieldsThatItsRequestMeans`.
