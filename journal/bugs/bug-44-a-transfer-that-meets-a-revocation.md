# Bug 44: a transfer that met a revocation was debited and never credited

## How it showed
A nation gave after the votes to revoke it, and was then reinstated. It had lost the quota, its receiver never got it, and honest nations disagreed for good on what it held. The simulator showed it in 214 of 3,800 seeds, once books were compared.

## Cause
A ruling decided after the fact which deeds were good. The giver's debit had to stand all the same, since a receiver that was cut off might have granted on the deed.

## Fix
No ruling bears on a deed any more. One that was [countersigned](../countersigning.md) counts for good. One that was not stays pending and is shown as in transit, and the next mandate's key pleads for it, so that it arrives then.
Cuts, fallen and void deeds, `debits_stand_to` and `quota_fell` are gone.

## Tests
`TestATransferThatMeetsARevocationIsAllOrNothing`, `TestHonestNationsAgreeOnWhatAReinstatedNationHolds`, `TestNoRulingMovesQuota`, and on real processes `TestARevokedNationDoesNotComeBackUnasked`.

## Cost
See [countersigning](../countersigning.md#what-it-costs), which the five bugs share.

## Review
Leaps of the time that are undone broke three things, which are mended. See [the rules as built](../countersigning.md#the-rules-as-built), also for the tests that changed.
