# 691: a nation's only replica failed a repeat of the change that replaced it

**Found by** a model that tried to break the fixes before their release, 3 runs of 3.

**Cause.** The fix of bug 500 records even a write that changes nothing, and that of bug 561 lets a replaced replica record nothing.

**Fix.** That one repeat is answered without a record. So a proxy's copy of it, if held until after the restart and another move, would count as a new write.

**Test.** `TestAnOnlyReplicaThatIsReplacedServesTheRunbooksNextSteps`.
