# Bug 770: a returning nation lost its orders to a blackout that was lifted long before

A model that tested the core found it, 3 runs of 3. A pilot closed and opened a satellite during a nation's cut, with 800 deeds in between. On its return the nation spoiled all 36 of its orders there.

**Cause.** A backlog is committed 256 entries at a time. A tick fell between the closing and the opening, and spoiling is final.

**Fix.** Each tick names the partners whose logs the leader has not read to their ends (`ledger/news.go`). While such a log's entries are coming in, its blackouts spoil nothing, and nor does any outage or replan.
If none has come for ten notices, the ledger goes by what it has. A chunk's own head can't say whether more follows, since a relay passes on heads that were the end once.

**Cost.** A returning nation withdraws orders from a true blackout a few seconds later. It grants none there meanwhile.

**Test.** `TestNoOrderIsSpoiledByABlackoutThatABacklogGoesOnToLift`.
