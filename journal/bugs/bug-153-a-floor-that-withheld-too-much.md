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

## Review
Both tests fail without the fix. But it was not whole, and the guarantee had been narrowed to fit. With 300 J to spare, a lender gave 100 J to an order that came alone, and nothing if one for 1,000 J came with it.
A want now names the least that any waiting order needs, and a remainder that covers that is given (`TestATinyOrderIsNotRefusedWithALargeOneThatMeetsTheFloor`, which fails without it).
That adds two fields to an ask, and a round with a tiny order in it may collect remainders for its large ones too. None of this was tried with real processes.

A second review saw that test fail without its fix, and read the change. A false least amount gets a borrower only what it could have asked for alone, and the floor is counted as before.

## Third review
Both fixes hold with real processes: a tester's case of a loan that didn't come back, and random lone orders. What they left is [bug 195](bug-195-refused-and-then-granted.md).

Among up to 13 nations, every remainder is now given, so a large order is pieced together from them (`worthGiving` in `lending/round.go`; `TestLendersCoverAnOrderWithTheRemaindersOfTheirFloors`).
That costs a deed from each lender, which may cover no order. After three short answers a survey shows the remainders, and they are asked for only if they add up.
The test was wrong, and no fix could have passed it: of 1,900 J the floor keeps 1,800, for three orders of 3 s, so four lenders had 400 J for an order of 1,000. Each now has 2,300 J, and must keep 2,000.

Still open among more nations (`TestAmongManyNationsLendersCoverAnOrderWithRemainders`). Remainders are given only when asked for, so an order takes an ask and a deed for each.
We tried it there too. `TestManyLendersAtTheirFloorsTakeFewRoundTrips` then took 45 asks where 37 are allowed, and granted the order that it expects to be refused.

## Review
Of the remainders among few nations: the test fails without the fix, and fails if a lender goes below its floor. A least amount of 1 J gets a borrower only what it could have asked for alone.
[The changed test](../replaced-tests-earlier.md#the-tests-that-the-fix-of-bugs-153-and-195-changed) is accepted. With real processes we ran only random orders, and built no order from remainders on purpose.

## Fixed later
The remainders are lent at any size of Accord, since a lender now says exactly what its floor allows. See [one controller](../one-controller.md).
