# 846: after a quick restart, a final refusal rested on a lifted blackout

**Found by** a model that checked a record of requests against the promises. It hit each desk's first order after a restart of one second, and none after one of six.

**Cause.** Until its first tick, a new leader went by the last one's list of unread logs, unless 2.5 s had passed.

**Fix.** Each batch bears its proposer's Raft term. When that changes, every partner's log counts as unread until a tick says otherwise. The cost is that such refusals are retryable for a moment after each election.

**Test.** `TestNoRefusalForABlackoutIsFinalBeforeANewLeadersFirstTick`, and `bench/bugs/846-quick-restart-refuses-on-a-lifted-blackout/run` on real processes.
