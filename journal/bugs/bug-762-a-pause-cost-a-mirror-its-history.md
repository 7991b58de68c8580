# Bug 762: a replica that was paused as it started never got its siblings' history of partners' orders

A model that tested the promises found it on real processes.

Its own pause ran out the timeout of its one question to the siblings, and it then followed the partner from a checkpoint. While its mirror is empty, it now goes on asking for 6 s of running time after a pause. Each further pause uses 0.1 s of that, so that a starved replica still gets on.

The cost is that such a replica, if no sibling answers, hears its partners' claims 6 s later. The finder suggested copying any sibling whose history reaches further back. That would also cover siblings that were down, but needs a new field, and would empty a mirror that is in use.

Test: `TestSiblingsAreAskedAgainOnlyAfterAPauseOfTheReplica`.

**Still open.** With this fix the script failed in 1 run of 3, on starved cores, and the replica lacked one partner's history. We did not trace that.
The 6 s may have run out while a broken copy rested. A whole fix probably needs the finder's idea.
`TestAnEmptyMirrorGetsItsHistoryThoughItsSiblingsAnswerLate` is expected to fail.
