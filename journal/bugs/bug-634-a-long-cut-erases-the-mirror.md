# 634: after a cut of over a week, nations erase the orders that they had of the other side

**Open.** **Found by** a model that checked a record of requests against the promises, 2 runs of 2.

**Cause.** `Mirror.restart` deletes all of a partner's claims when it takes a checkpoint.

**Not tried yet.** The mirror has one floor, below which it keeps nothing. To keep the ended orders it needs a gap as well, which is a new layout, with a migration.

**Test.** `TestOrdersThatHadEndedBeforeALongCutStayListed` is expected to fail.
