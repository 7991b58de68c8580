# Bug 251: a loan that waited for a third nation's deed was taken for a no

## How it showed
A tester of the core found it. Nation 2 came back from a cut, with its link to nation 1 first. Nation 1 lent it energy that nation 0 had given meanwhile.
Three orders in a row were refused `no_energy` within 0.3 s, and the lender was debited for each. The same order was granted once nation 0's deed had come.

## Cause
An ask counted as settled once the lender's deeds were in the ledger, though one of them still waited for the deed that it rests on. It had credited nothing, so the loan looked withheld.

## Fix
An ask for an order is not settled while a deed from that lender to us waits in one of its slots (`Unsettled` in `lending/declined.go`). If it goes on waiting, the lender has faltered, and the desk is told to try again.

## Tests
`TestAnAskIsNotSettledWhileItsLoanWaitsForAnotherDeed` fails without the fix. In six tries of the tester's case no order was refused after a loan. Three waited 1.6 to 1.9 s for the missing deed, and were granted.

## Cost
Such an order waits until the missing deed has been fetched, and so does the rest of its round. A liar can hold up refusals in this way only as long as by sending no deed at all.

## Review
A reviewer ran the tester's case again. In three tries no order was refused after a loan, and two waited 1.6 and 1.8 s for the missing deed. The test fails without the fix, and passed 20 times under the race detector.
By reading: an older deed of that lender that waits in the slot holds an ask up too, but an honest lender supplies what it rests on, and patience bounds a liar. No liar was run.
