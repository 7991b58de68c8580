# Bug 48: the thief of a revoked key could backdate a deed

## How it showed
After a nation was revoked and reinstated, the thief of its old key signed a new deed under an old number. An accomplice carried it up, and the satellite expired the nation's acknowledged order on those seconds.

## Cause
A ruling honoured deeds by their numbers, which the old key could use again. The satellite couldn't tell such a deed from a true one that came late.

## Fix
A deed must be [countersigned](countersigning.md). A witness signs a new one only on a plea under the giver's live mandate, and not within a day of its own vote to revoke that.

## Still open
A deed that the thief got countersigned before the votes is the nation's own, for all that anyone can tell. The nation's ledger doesn't know of it, so it may grant the same seconds, up to four days ahead.
The thief needs a replica's key as well. A cure would have a reinstated nation read its witnesses' records before it grants. We have not tried that.

## Tests
`TestAnAccompliceCannotUseABackdatedDeed`, `TestAnAccompliceWithABackdatedDeedCausesNoWrongAnswer`, `TestOneVoterCannotMakeALateDeedCount` and the story `stolen_key`.
`TestAThiefCannotUseADeedThatWasCountersignedBeforeTheRevocation` is expected to fail.

## Cost
See [countersigning](countersigning.md#what-it-costs), which the five bugs share.

## Review
No test of the ledger failed if a witness signed for a revoked or replaced key. `TestAWitnessSignsOnlyOnAPleaUnderTheLiveMandate` now does. See [the rules as built](countersigning.md#the-rules-as-built), also for the tests that changed.
