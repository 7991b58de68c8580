# 845: just after a restart, a final refusal rested on a bar that the lender had lifted

**Found by** a model that checked a record of requests against the promises. The same request was granted a moment later.

**Cause.** A lender's terms counted once its claims were current, though they come in its authority log, which was unread.

**Fix.** The leader counts them only once it has read that log too. Until then it asks the lender, or refuses retryably. `Freshness` is unchanged, so that a new leader still borrows while it takes in a first chunk. Only ranking such a lender lower, which was the first try, would have left its terms in force.

**Test.** `TestNoFinalRefusalRestsOnTheTermsInAnUnreadLog`, and `bench/bugs/845-restart-refuses-on-a-dropped-policy/run` on real processes.
