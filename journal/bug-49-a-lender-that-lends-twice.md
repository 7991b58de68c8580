# Bug 49: a lender that lent the same seconds twice got two honest nations' orders acknowledged

## How it showed
A nation showed each of two partners a log of its own, in which it lent that partner the same seconds. Both acknowledged an order on them. The satellite ran only one.

## Cause
A deed counted on its giver's word alone. No check by one receiver can see what another was shown.

## Fix
A deed counts only once most of its giver's witnesses have [countersigned](countersigning.md) it. A witness commits a record of each deed before it signs, and signs no rival of one in its record.
Two quorums share a witness, so a giver's deeds for an hour of a satellite form one chain, which is the same in every book and on board.
That holds with one lying witness among three, five, or seven and more nations, and with none among four or six.

## Tests
`TestALenderThatLendsTwiceGetsOnlyOneOrderAcknowledged`, `TestAWitnessSignsNoRivalEvenAfterARestart`, `TestADeedOpensOnlyWithAQuorumOfItsWitnesses`, the satellite's story `countersignatures`, and on real processes `TestNoReplicaOfAWitnessSignsARivalWhoeverDies`.

## Cost
See [countersigning](countersigning.md#what-it-costs), which the five bugs share.

## Review
No way was found to get rivals countersigned: by spans, mandates, encodings, forgotten hours or a leap of the time. See [the rules as built](countersigning.md#the-rules-as-built), also for the tests that changed.
