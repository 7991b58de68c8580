# 635: a vote that is cast again gets 200, and does nothing

**Found by** a model that checked a record of requests against the promises, 3 runs of 3. Two days after a vote to revoke, the same vote did not stop its voters from borrowing and countersigning.

**Cause.** A second vote counted only if the first was about to lapse.

**Fix.** A vote of a later hour replaces the earlier one. That costs at most one entry of the log for each motion and hour.

**Test.** `TestAVoteThatIsCastAgainCountsFromThen`.
