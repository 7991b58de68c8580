# Bug 41: giving back a loan that later fell cost the borrower its own share

## How it showed
A nation lent to another after the votes to revoke it, and the borrower's leader gave the loan back unused. When the revocation carried, the borrower was left
with nothing, and its own orders expired. A liar did so on purpose with unasked loans, and emptied 70 of 70 hours.

## Cause
A book kept one sum of credits and one of debits. The loan's credit fell, and the return's debit stood. The return did not even name the loan if the
borrower's share could cover it. And every later deed of the borrower had to name the loan, to cover that debit, and so fell with it.

## Fix
- A deed's budget is taken from the credits that it names, in their order, and only the rest from its giver's share. No ruling changes that split, so books agree on
  what is funded whichever rulings they have heard. What was passed on of a fallen credit costs its receiver nothing. It stays debited from the credit's giver.
- A return names the loans that it repays. Credits that are spent are not named again.
- A nation gives back only what it has left of its credits. What it has lent on goes back once it has come back.

No ruling raises a balance in a nation's own book, so nothing goes back to a giver while a receiver that is cut off could grant on it.

## Tests
`TestGivingBackALoanThatFallsCostsNoneOfTheCharterShare`, `TestAPartnerCannotWipeOutAnothersShareWithUnaskedLoans`, `TestALoanThatWasGivenBackFellsNoLaterDeed` and
`TestALoanThatWasLentOnIsNotGivenBackFromTheCharterShare` fail without it. `TestNoRulingGivesANationQuota` guards the other side, and the random histories now have loans.
The outside check expected the whole debit of a fallen return, and now allows for what a nation passed on of fallen deeds.

## Cost
A return names its loans, at about 10 bytes each, and so falls whole if any of them does. Deeds keep their form, but are judged by another rule, on the ground and on board.

## Review
**Broken and mended:** a top-up of a lender's cushion is a return too, and was still paid from the charter share once the loan had been lent on. It is now limited to
what is left of the credits (`TestALoanThatWasLentOnIsNotToppedUpFromTheCharterShare`). A deed that names one fallen credit still falls whole, which is bug 44.

The random histories only gained loans, and hold over 15,000 cases each. The outside check was wrong to want a fallen return's whole debit, but its replacement took
anything from that to none, and so would have passed this bug. It is now exact for seconds, and for budget wherever the nation had one credit and was not revoked itself.
Elsewhere it still has only bounds, since the list of deeds doesn't say which funded which.

The auditor now charges a cut-off nation for its deeds that rest on a lost one. That is no excuse: its ledger did debit them, and in an hour that no lost ledger touched such a deed is a violation by itself.
`TestTheInnocentGoFree` has gained the case, which fails without that change.

## Since then
[Countersigning](../countersigning.md) did away with cuts and fallen deeds, so the tests above that were about those are gone.
