# 630: five replicas with one long dead stop when two others restart

**Open.** **Found by** a model that checked a record of requests against the promises, 3 runs of 3. Nothing is lost.

**Cause.** Only a bare majority pairs up. Two that start then need the dead one, or three that are settled.

**Tried.** Letting four pair up would only trade this for a new case of [bug 543](bug-543-a-majority-that-is-not-the-pair.md).
[The proof, and a design that is modelled and not built](../stations-in-place-of-pairs.md).

**Test.** `TestFourOfFiveGoOnAfterTwoOfThemRestart` is expected to fail.
