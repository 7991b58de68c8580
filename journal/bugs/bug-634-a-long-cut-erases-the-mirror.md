# 634: after a cut of over a week, nations erased the orders that they had of the other side

**Found by** a model that checked a record of requests against the promises, 2 runs of 2.

**Cause.** `Mirror.restart` deleted all of a partner's claims when it took a checkpoint.

**Fix.** It now drops only the claims that were open, whose ends are lost in the gap. The retention forgets the rest in their time, and lists still say `partial`.
We had thought that this needs a new layout. It doesn't: the floor says what is taken in and what is whole, and no reader goes by it.

**Cost.** One scan of the open claims at each checkpoint. All is still erased if the partner's key was replaced in the gap, since nothing then shows whether the old entries were a thief's.

**Test.** `TestOrdersThatHadEndedBeforeALongCutStayListed`.
