# Bug 129: a gift was debited though no quorum would sign it, and a deed that was a day late stayed pending for ever

## How it showed
The check of promises found both, once an excuse had been taken out of it. After votes that revoke nobody, gifts were still answered and debited, and their hours passed unsigned: 17 in one `crisis`.
And in `lone-vote`, a deed was still `pending` with all its witnesses willing and in reach.

## Cause
[Bug 112](bug-112-loans-that-nobody-will-sign.md)'s fix stopped only loans. And a witness signed nothing for an hour that was over a day past.

## Fix
A gift gets 409 while votes leave no quorum. A witness signs for any hour whose record it still keeps, which is its retention. Stalled deeds of past hours are pleaded for last, so that they keep no other waiting.

## Still open
A deed that no quorum signs before its hour is of use to neither party. It arrives later, whole and once, unless its giver is never reinstated, a thief has taken its place, or the retention passes first.
We know of no fix. Take a giver that is cut off just after it has sent a signed deed. In one history the receiver has it, and may grant on it with no word from anyone, as the brief demands. In another it was lost.
The giver can't tell them apart, so it can't take the quota back, and in the second the receiver can't use it. Another round of messages only moves the moment at which a cut does this.

A third nation's earmark could hold a deed up too, [and no longer can](bug-627-a-return-that-never-arrived.md). So once both parties and a willing quorum can talk, every deed of an honest giver is credited (`spec/loans.pml`).
That leaves votes: three of six witnesses vote to revoke the giver just after its debit, and the other three sign (`VOTES` in the model). These ways out were worked through, and none was built:

| way | why not |
|---|---|
| Void the deed once three witnesses have refused it for good. | One of the three may lie, and sign as well. The receiver then grants on what the giver has taken back. The model finds that (`VOID_ON_REFUSAL`). |
| Void it on four refusals, which is safe. | Three have signed, and can't refuse. Four refuse only a giver that a majority has revoked. Its quota is frozen anyway, and once it is reinstated the deed is credited. |
| Void it on the receiver's word. | With one lying witness, a lying receiver can still complete the deed, and pass its quota to an honest nation. |
| Have a voter sign the deeds from before its vote, or go on signing for some seconds. | Only the giver knows when it debited, so a thief of its key would gain the same (`IGNORES_VOTE` in `countersign.pml`). |
| Let a deed count only with a second signature of its giver's, made after the quorum's. Until then the giver may void it. | This one may work for votes, but not for a cut just after that signature. It adds half a round trip to each loan, and every satellite and partner must first refuse deeds of today's form. |

## Tests
`TestANationMakesNoLoanWhileVotesLeaveItNoQuorum` now also gives, and `TestADeedIsPublishedHoweverLongItsWitnessesWereAway` is new. `TestAGiftThatNoWitnessSignsInTimeIsOfUseToOneOfItsParties` is expected to fail.
The test of a witness's bounds required that it refuse 25 hours back, which was the bug. `TestAWitnessSignsNothingForAnHourWhoseRecordItHasForgotten` holds the bound that is left.

## Cost
For a day after such votes a nation can't give by hand either, even for a later hour.

## Review
With real processes, a gift after a vote was refused, and the retry of an earlier one still got its deed. Three deeds that a cut and a restart had made over a day late all arrived.
The retention that ends a deed's hope is the shortest among the witnesses that it needs. With one that kept a day, deeds that were three days late stayed `pending`, as they will until their giver forgets them. Later gifts arrived.

The new tests fail without the fix. The changed test of a witness's bounds was right to drop 25 hours, but was less strict: nothing held the new bound to the hour.
`TestAWitnessSignsBackToTheFirstHourOfItsRetentionAndNoFurther` now does. `TestStalledDeedsOfPastHoursArePleadedForLast` holds the order of pleas, which had no test.
