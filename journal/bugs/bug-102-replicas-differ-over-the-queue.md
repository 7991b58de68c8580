# Bug 102: a replica that had restarted could differ from the others

## How it showed
A simulated seed of [the work that did not land](../work-that-did-not-land.md) found it, and the same rule was here. One batch frees quota on a
satellite, queues an order there, and brings a partner's contacts. A replica that had kept running granted the order, and one that had restarted left it queued.

## Cause
Quota that came free had the satellite's queue tried again only if its list was not empty. That list is kept in memory, and is pruned lazily. So it
still had orders that had left the queue, except after a restart.

## Fix
The rule goes by the queue itself, which is the same on every replica.

## Tests
`TestAReplicaThatRestartedTriesTheQueueWhenTheOthersDo`.

## Cost
While any order is queued, a batch looks at the list of each satellite on which quota came free, even if that is empty.

## Review
We read the rest of what the ledger keeps only in memory for the same fault: the lanes' ends and bounds, the free seconds, contacts, votes, lapsed votes
and the satellites that wait to have their queues tried. We found no other way for a restart to change a decision.
