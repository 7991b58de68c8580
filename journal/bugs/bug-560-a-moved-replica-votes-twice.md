# 560: a moved replica votes twice

**Found by** a model that tested rosters and votes, on real processes, 3 runs of 3. A replica was given a new address and no new key, and started there before its old process stopped. After two pauses and a kill, up to 7 acknowledged orders were gone.

**Cause.** The new process called the roll, and took its floor from the answers. Its siblings kept their connections to the old process, which went on acknowledging entries. So the floor was stale when the new process first voted.

**Fix.** A sibling answers a roll call only once its own connection to that member leads to the caller: it polls back, and compares the nonce. That also covers a name that moves in DNS, with no change of the roster.
For the move to finish by itself, a new address now closes the connections to that process. A replica that hears that it has moved calls nobody until it is restarted.

**Not chosen.**
- Refusing `--address` without `--key`. It breaks a documented command, and does nothing for DNS or for changes that are signed already.
- Refusing the earlier process after a later roll call. Roll calls have no order, so a late one from a dead process would shut the live one out. Two processes under a supervisor would evict each other for ever.

**Cost.** A roll call takes one more round trip among siblings. A replica that can't call out answers no roll call, so a test that relied on that was [replaced](../replaced-tests.md). A replica whose address changes must be restarted, even if the new address already leads to it.

**Tests.** `TestAReplicaThatStartsBeforeItsOldProcessStopsDoesNotVoteTwice`, `TestAReplicaThatIsMovedGivesWayToItsNewProcessThoughItStillRuns`.
