# Bug 420: one token's flood could fill the waitlist for all

`TestAGreedyDeskIsTurnedAwayAndAModestOneIsServed` failed once in CI, at `aac4a111`: the modest desk got a 429. Fifteen more runs of that code passed.

The 429 had the same words for every limit, so we first made it name its own. In five runs, all 21,487 that the greedy desk got were for too many waiting orders.
A batch now admits its next parts while earlier ones wait, so thirty batches can reach the waitlist's 16,384 before the token's backlog is seen to lag. That limit
was the nation's, and so it also stopped any order of the modest desk that had to wait. No other limit on that path can stop a token's only request in this test:
the proposer's queue holds more than the test has in flight. So the cause is inferred, and the failure itself was not seen again.

A full list now takes the orders of a token that has less than an equal share, as the API's gates do. `TestATokenThatFillsTheWaitlistShutsNoOtherOut` shows it. The trial is unchanged.
