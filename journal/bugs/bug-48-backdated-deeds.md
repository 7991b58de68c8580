# Bug 48: the thief of a revoked key could backdate a deed

## How it showed
After a nation was revoked and reinstated, the thief of its old key signed a new deed under an old number. An accomplice carried it up, and the satellite expired the nation's acknowledged order on those seconds.

## Cause
A ruling honoured deeds by their numbers, which the old key could use again. The satellite couldn't tell such a deed from a true one that came late.

## Fix
A deed must be [countersigned](../countersigning.md). A witness signs a new one only on a plea under the giver's live mandate, and not within a day of its own vote to revoke that.

## Deeds from before the votes
What the thief got countersigned before the votes counts for good. The nation didn't know of it, and granted the same seconds once it was reinstated.

Now each witness publishes a *testimony* at each ruling (`ledger/testimony.go`). For each satellite that has the mandate below which it signs nothing more, and the digest of the newest deed in each hour of its record.
A reinstated nation grants, gives and borrows in an hour only once a quorum has named nothing there but [its own deeds](bug-227-uncleared-by-its-own-deed.md). Until then the hour is *uncleared*.
A deed that counts is in a quorum's records, and two quorums share an honest witness, so it bears as many liars as countersigning does. No thief reached beyond two days past the horizon at the reinstatement, so later hours need no testimony.

It is in the logs, and not a call, so that it comes through relays, and is usually there before the grant. It has digests, and not deeds, since a witness keeps no more.

It ends here:
- Until the revocation the thief *is* the nation, and can spoil its orders as it can cancel them. Those end as `revoked` anyway.
- A change of key without a revocation says that nothing was stolen, and waits for no witness.
- The bound fails if a whole quorum of witnesses hears neither of the revocation nor of the grant for a day after the nation has.

## Tests
`TestAnAccompliceCannotUseABackdatedDeed`, `TestAnAccompliceWithABackdatedDeedCausesNoWrongAnswer`, `TestOneVoterCannotMakeALateDeedCount` and the story `stolen_key`.
`TestAThiefCannotUseADeedThatWasCountersignedBeforeTheRevocation`, those in `ledger/testimony_test.go`, and `TestANationDoesNotBorrowForAnHourThatItCouldNotUse`.

The reinstated nation now hears its second witness in `reinstated` and in the stories `stolen_key` and `return_after_revocation`. Their outcomes are unchanged.
The auditor allows a refusal as `uncleared` only after a majority's votes, and until the nation has had 10 s with a quorum (`TestAnHourMayStayUnclearedOnlyForWantOfWitnessesAfterARevocation`).

## Cost
See [countersigning](../countersigning.md#what-it-costs), which the five bugs share. Testimony adds these, all argued and not measured:
- A reinstated nation that has not heard a quorum of witnesses since they learned of its revocation grants nothing for two days, and nothing near for five. Among three nations one that is silent or lies can cause that.
  A nation that was never revoked is not touched.
- The whole of a satellite's hour is lost if the thief touched any of it.
- A witness scans its record and publishes some 10 bytes for each satellite, and 41 for each hour with a deed, at each ruling and then daily, for each nation that was ever ruled on.
- The authority log has a new notice, and orders a new reason.

## Review
No test of the ledger failed if a witness signed for a revoked or replaced key. `TestAWitnessSignsOnlyOnAPleaUnderTheLiveMandate` now does. See [the rules as built](../countersigning.md#the-rules-as-built), also for the tests that changed.

A second review tried the testimony on real processes. A copy of a nation's disk had a gift countersigned, and was stopped. After the reinstatement, the hours that were tried were `uncleared` while a witness
was cut off. Then only the thief's was, also after a restart and another change of key. Under load, with gifts, loans, cuts and nine reinstatements, no honest hour stayed uncleared. No lying witness was tried there.
- **An Accord of one waited for days** for witnesses that it doesn't have. Now it waits for none (`TestANationThatHasNoWitnessesWaitsForNone`).

The tests fail without the fix, and the changed ones are as strict. The auditor's 10 s begin only when the witnesses must have heard of the grant, so it allows up to 20 s from that.

A third review read the change for an Accord of one, and found no fault: every larger one has witnesses. Its test fails without it.
