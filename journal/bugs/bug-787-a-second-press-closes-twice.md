# Bug 787: a second press of the console's Announce was a second write

A model that tested the operator's tools found it on real processes, 3 runs of 3.

A blank start became the time of each press, and a write keeps its id only for the same body. The page now keeps that start until it has a final answer.

Test: `TestASecondPressOfAnnounceIsTheSameWrite`.
