# Bug 565: a floor withheld an idle loan

A model that tested quota found it on real processes. A borrower at its floor would not lend on a third nation's idle loan, so an order got a final `no_energy` until that had gone back.
Deeds drew on the share first, and the floor charged each to the share.

| idea | what came of it |
|---|---|
| give idle loans back before answering an ask that meets the floor | Tried. `TestWhateverPartnersCouldCoverIsFound` then found 9 orders in 120 refused that could have been covered before. Probably the loans went to lenders whose own floors kept them |
| count the whole balance towards the floor | Not tried. The loan would then go back, and leave the nation nothing |
| fund the deed from the loan, and charge the floor only with what leaves the share | The fix. `Book.Net` follows what each deed passed on, and a quote includes all that partners have brought |

**Cost.** A deed that is lent on has a longer proof, and falls if the first loan does. So it is funded that way only where the floor would otherwise bar it.

**Tests.** `TestAFloorWithholdsNoIdleLoanFromAnOrderThatWaits` and `TestAPartnersGiftDoesNotStandInForTheFloor`.
