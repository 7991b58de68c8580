# 658: a moved station gets no copy while its old process runs

**Found by** a model that tested the operator's tools, 3 runs of 3. The status said that the copy was up to date. A rollback then went unnoticed, and a saved order's window was granted again.

**Cause and fix** are those of [bug 560](bug-560-a-moved-replica-votes-twice.md): connections outlived a change of address, and no longer do.

**Test.** `TestCallsFollowAStationToItsNewAddress`.
