# Bug 633: a missed reinstatement caused false final refusals

A model that tested the core found it on real processes. A lender that had been down during its borrower's reinstatement refused it firmly until it caught up.
And a borrower that was cut off during a lender's reinstatement refused orders for that lender's seconds for good. Both trusted their own rulings, however old.

A borrower asks only if it takes both mandates for live. So a lender that doesn't knows that one of them is behind, and now answers "later".
A borrower counts a silent, revoked lender as missing, unless it has current news of a majority and no grant to that lender is open. Any majority has one of a grant's voters.

Such a lender is still never asked, since a thief may have its key. The cost is that a cut-off nation's refusals for quota on those satellites are all retryable, even where that lender could not have helped.
Test: `TestNoFinalRefusalRestsOnARevocationThatMayHaveBeenLifted`.
