# 543: a sound majority answers nothing while one of a pair is away

**Open. Found by** a model that tested replicas under faults, 3 runs of 3.

**Cause.** A pair works with nobody else until both agree to part. That is what lets it restart without the third.

**Tried.** The replicas alone can't mend this without bringing back bug 32. The stations can, but not with the quorum that they have now.
[The proof, and a design that is modelled and not built](../stations-in-place-of-pairs.md).

**Test.** `TestASoundMajorityAnswersWhileOneOfAPairIsCutOff` is expected to fail.
