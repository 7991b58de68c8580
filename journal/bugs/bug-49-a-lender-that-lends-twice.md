# Bug 49: a lender that lent the same seconds twice got two honest nations' orders acknowledged

## How it showed
A nation showed each of two partners a log of its own, in which it lent that partner the same seconds. Both acknowledged an order on them. The satellite ran only one.

## Cause
A deed counted on its giver's word alone. No check by one receiver can see what another was shown.

## Fix
A deed counts only once most of its giver's witnesses have [countersigned](../countersigning.md) it. A witness commits a record of each deed before it signs, and signs no rival of one in its record.
Two quorums share a witness, so a giver's deeds for an hour of a satellite form one chain, which is the same in every book and on board.
That holds with one lying witness among three, five, or seven and more nations, and with none among four or six.

## Tests
`TestALenderThatLendsTwiceGetsOnlyOneOrderAcknowledged`, `TestAWitnessSignsNoRivalEvenAfterARestart`, `TestADeedOpensOnlyWithAQuorumOfItsWitnesses`, the satellite's story `countersignatures`, and on real processes `TestNoReplicaOfAWitnessSignsARivalWhoeverDies`.

## Cost
See [countersigning](../countersigning.md#what-it-costs), which the five bugs share.

## Review
No way was found to get rivals countersigned: by spans, mandates, encodings, forgotten hours or a leap of the time. See [the rules as built](../countersigning.md#the-rules-as-built), also for the tests that changed.

## Review of the nodes and the lab
Two faults came with the fix, and are mended.
- **Just after a cut, an order was refused for good** though its lender was heard and had the quota: the lender had yet to hear its witnesses again, and said no (4 of 10 heals among two nations).
  While a cut may be ending, it now tells the borrower to try again (`TestAnOrderIsNotRefusedWhileItsLendersWitnessesComeBack`). If it still lacks a quorum, that puts off refusals by up to 6 s,
  and by up to 20 s if it can be called by a borrower that it never hears.
- **A leader that reached exactly half of its partners kept the lead,** though its siblings reached all, so none of the nation's deeds was published. Half is no longer enough (`TestALeaderThatReachesTooFewWitnessesMakesWay`).
  Among three nations, siblings are therefore probed while one nation is away, and one partner that answers only followers can move the lead, within the usual hold-off.

These held, with real processes: malformed and extreme pleas and fetches; and seven nations with one cut off, one revoked and silent, and a needed witness that pauses for 1.8 s, where every order got its loan and the cut-off nation debited nothing.
A witness signs only what its replica has applied, and a record only grows, so a stale follower can't sign a rival.

The changed trials, the auditor, the simulator and `bench/promises` are as strict as before, except where a deed now lacks a quorum, and have lost the excuses for fallen and forked deeds.
The trials that went from three nations to four did so for a cost that is recorded: among three, one that is away stops all transfers.
