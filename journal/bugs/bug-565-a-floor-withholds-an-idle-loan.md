# Bug 565: a floor withholds an idle loan (open)

A model that tested quota found it on real processes. A borrower at its floor won't lend on a third nation's idle loan, so an order gets a final `no_energy` until that has gone back.
The floor charges the deed to the lender's own share. `TestAFloorWithholdsNoIdleLoanFromAnOrderThatWaits` shows it, and is expected to fail.

| idea | what came of it |
|---|---|
| give idle loans back before answering an ask that meets the floor | Tried. That test passed, but `TestWhateverPartnersCouldCoverIsFound` then found 9 orders in 120 refused that could have been covered before. Probably the loans went to lenders whose own floors kept them |
| count the whole balance towards the floor | Not tried. A partner could then swap a false gift for the nation's share |
| fund the deed from the loan, and charge the floor only with what leaves the share | Not tried, and the likeliest. Drafts draw on the share first, and quotes must foretell the funding exactly |
