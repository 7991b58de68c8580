# Bug 984: a sound majority answers nothing after two crashes close together (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** If a replica of three restarts within 20 s of another's death, the nation answers nothing until the dead one is started. Nothing is lost.

**Cause.** A replica that starts can't tell its disk from an old one, and the survivors have not yet [paired up](../two-survivors-pair-up.md).

**Why it is no limit.** The replicas alone can't know, but [the stations could tell them](../stations-in-place-of-pairs.md).

**Left to try.** No fix was tried. It goes with [bug 543](bug-543-a-majority-that-is-not-the-pair.md).

**Expected to fail.** `TestASoundMajorityAnswersThoughTwoCrashedTogether`. A fix would have to give the test's group its stations.
