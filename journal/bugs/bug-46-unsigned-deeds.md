# Bug 46: unsigned deeds jammed

## How it showed
Once 44,000 deeds waited for their signatures, none was ever published. A deed that waited past the retention was published by a replica that had kept running, and not
by one that had restarted, so their logs differed. And a deed whose key the leader lacked held up the nation's deeds for all satellites, for ever if the key was lost.

## Cause
The leader put all the signatures in one proposal, which was too large. The hourly sweep deleted a deed from the store but not from the queue in memory. And there was one queue, published strictly in order.

## Fix
- The ledger hands out at most 1,024 deeds to sign.
- The sweep takes a deed out of the queue too. Its hour is at least a day past, so it could credit nobody with anything.
- Order is kept within each mandate, which is all that partners ask. A deed without its key holds up only its own mandate's, and shows as in transit. The nation gives
  no more in that slot meanwhile, since those deeds would wait for it. Different keys get different mandates ([bug 43](bug-43-old-votes.md)).

## Tests
`TestALongQueueOfUnsignedDeedsIsPublished`, `TestReplicasAgreeOnADeedThatWaitedPastTheRetention`, `TestAMissingKeyHoldsUpNoOtherMandatesDeeds` and `TestNoDeedComesAfterOneThatCannotBeSigned`.

## Cost
A long queue takes a commit for each 1,024 deeds. A nation's log may have deeds of different mandates out of the order of their numbers.

## Review
**The fix brought a wrong answer, which is mended.** A deed that another mandate's had overtaken showed as arrived as soon as it was published, since a receiver reported one number for each giver.
It now reports one for each mandate, and a giver repeats each mandate's last deed daily (`TestAnOvertakenDeedIsInTransitUntilItArrives`). That changes the `Heard` notice and two of the store's keys.
It also ends an old fault, that deeds which had arrived showed as in transit after a new mandate, so the test of checkpoints has lost its excuse for that.
