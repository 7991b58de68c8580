# 630: five replicas with one long dead stop when two others restart

**Open.** **Found by** a model that checked a record of requests against the promises, 3 runs of 3. Nothing is lost.

**Cause.** Only a bare majority pairs up. Two that start then need the dead one, or three that are settled.

**Not tried yet.** It goes with [bug 543](bug-543-a-majority-that-is-not-the-pair.md).

**Test.** `TestFourOfFiveGoOnAfterTwoOfThemRestart` is expected to fail.
