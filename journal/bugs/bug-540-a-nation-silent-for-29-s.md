# Bug 540: a nation answered nothing for 29 s (open)

A model that checked the promises saw it once, in the scenario `disaster`, seed 90117, on busy cores. Two of the nation's replicas were running with their disks. One replay on seven cores held.

The cause is not known, so it has no test. It may be [bug 375](bug-375-elections-that-feed-themselves.md), which is fixed, or bug 543, which is open.
A replay with that fix, on three cores, held too. But the machine stalled for 70% of it, and a stall excuses a delay.

**Why no test is expected to fail.** Such a test needs a trigger, and one run on busy cores gave none. The known ways in which two sound replicas of three answer nothing have their own tests: [543](bug-543-a-majority-that-is-not-the-pair.md) and [984](bug-984-two-crashes-before-a-pair.md). Nothing shows that this was either.
