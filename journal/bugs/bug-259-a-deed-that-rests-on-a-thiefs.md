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

## What was tried for the step back
We built two changes to `forgetWord` in `ledger/disowned.go`. With either, the test of the step back passes. Both were left out.

- **Keep the fork's arrivals.** `TestAThiefsTermsAndCountsGoWithItsFork` fails: a thief names the highest number, and deeds given after it has gone look arrived at once.
- **Keep them, each cut down to the newest deed of its route that the book has.** All the ledger's tests pass, but a new case does not. Nation 2 gives 500 J to nation 0, and only the thief says that it has them.
  Once the fork is dropped, nation 1 still shows the deed as arrived, though it has credited 0 J. Without the change that case passes.

So both trade a step back for a lasting wrong answer, against the other half of P107. By the code, a borrower would also no longer wait for such a deed to reach its lender (`lending/declined.go`).

No rule at the moment of the drop can keep both halves. The deed was shown as arrived, and its true receiver lacks it: it either goes back or stays wrong.
Nor can the first answer be withheld, since until then the thief's word has the nation's own key. A state of its own for such deeds would say more, but is a step back too.
