# Bug 259: a partner's deed that rested on a thief's stayed in transit for good (partly open)

## How it showed
A tester found it with real processes. A copy of nation 0's machine gave to nation 1, which gave some back. The real nation returned, and went through the runbook's steps for a stolen key.
Its partners then showed the second deed as in transit for good, and nation 0 never listed it. No quota was at stake, since that hour is `uncleared`.

## Cause
Partners rightly forget the thief's word that the deed had arrived. The real ledger keeps a deed out of its book if that is funded by one in its own name that it has not published.
But it dropped such a deed unsaved, so nothing was left to arrive when the hour was over.

## Fix
Such a deed is now set aside when it comes in its giver's log (`ledger/aside.go`). It is saved with a mark, and listed. No book is given it, at a restart or after a leap, so it credits nothing.
It arrives once its hour is surely over, like any other that can't credit.

## Tests
`TestADeedThatRestsOnAThiefsIsListedAndArrivesWithoutCreditOnceItsHourIsOver` fails without the fix. `TestADeedThatIsSetAsideCreditsNothingAtARestartAndIsListedOnce` guards against what the fix could break.
The tester's case on real processes fails without the fix, and passes with it.

## Cost
The ledger's version is 38. Such deeds take room, which is charged to their giver. They share the limit of 256 for a slot and a mandate with deeds that come after their hour.

## Still open
Once partners drop the thief's fork, they show the deed as in transit again until its hour is over. Its receiver still doesn't list the thief's own deeds.

## Review
A tester saw the first test fail without the fix. The case on real processes passes, also with a restart of the receiver while the deed is set aside.
It does show the step back to in transit, against P107, so that has a row now, and `TestADeedThatAThiefReceivedNeverGoesBackToInTransit` is expected to fail.
No mend was built. `TestAThiefsTermsAndCountsGoWithItsFork` demands that a thief's arrivals be dropped, or it could make any deed look arrived.
