# Bug 153: a lender at its floor withheld what was no part of it

## How it showed
A review of the ledger, by reading. A lender at its floor that was asked for more than it could spare gave nothing, though half of its energy on that satellite was
of no use to it. So a small order was refused with a large one, and so was one that two lenders could have covered together.

## Cause
`aboveFloor` works out how much of an ask the floor allows. It took any part that lowered no count for a mere remainder, and refused it. But a lender that has
few seconds left in an hour has much energy that counts for nothing, and that is usual in the coming hour. It also left out what the lender held of the borrower's own quota.

## Fix
A part is a remainder only if it is less than was asked, and less than the shortest typical order needs (`crumbs` in `ledger/floor.go`). What came from the borrower can go back.

A remainder, under 400 J and 200 MB of an imager, is still not given for a larger ask. We tried giving it. An order of 1,000 J was then pieced together from many
lenders, for twice the asks that `TestManyLendersAtTheirFloorsTakeFewRoundTrips` allows, and with a deed from each to go up.

## Tests
`TestWhatIsNoPartOfTheFloorIsLentThoughMoreWasAsked` and `TestALoanComesBackFromALenderAtItsFloorThoughMoreWasAsked`.

## Cost
A lender may make a deed for a part that then covers no order. It could be asked for that part alone before, so its floor is the same. The ledger's version rose.
