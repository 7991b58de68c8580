# Bug 235: on a very slow link, a lender's no used up the patience with it

## How it showed
A reviewer found it on real processes, after the fix of [bug 234](bug-234-patience-used-up-by-a-slow-link.md). At a round trip of 3.5 s, one order was refused at its lender's floor.
The next was refused too, though that lender would have covered it.

## Cause
An ask has 3 s in all. A no can't come in that time beyond a round trip of 3 s, nor a loan beyond 1.5 s. Only a loan in full makes up for that, so a no or a part uses up patience.
With none left, an order was refused when its ask ran out.

## Fix
While a lender's answers take over a second, each order has 20 s of patience with it, whatever others have used up. A replica adds up an order's wait over its sendings (`node/slow_link.go`).

Two other ways were weighed, and not built. To restore patience after any late deed would let a liar put a refusal off for ever, at a joule a time.
So would asks that grow with the round trip, which the lender can fake: once they outlast a desk's 5 s, no order gets its last try.

## Tests
`TestASlowLendersNoCostsNoLaterOrderItsLoan` now passes. `TestEachOrderWaitsForASlowLenderButNotForEver` holds the bounds.
On real processes at 3.5 s, the second order was granted in 8 s, with one replica or three. A one-way cut still brought the refusal in 4 s with no patience left.

## Cost
On such a link every order that is refused at a floor may wait some 28 s, and not only the first. A liar that answers slowly can do the same to each order that only it could help.
A replica forgets an order's wait after a minute or two in which it is not in doubt, and doesn't know of its wait at another replica. An order whose own loans take over 20 s can still be refused, as the guarantees say.

## Review
Its tests fail without it, as does that of an order's last try. On real processes, at four round trips from 1.3 to 4.5 s, a cut brought the refusal within 4 s, also of an order that was already waiting.
A one-way cut at 2.5 s took 5.5 s. Once the link was back, every order that a lender could cover was granted. By the code, a replica remembers only the orders that were in doubt in two turns of a minute.

**Mended:** a wait was forgotten only when other orders were in doubt. So an order that was sent again hours later could have no patience of its own left.
`TestAnOrdersWaitIsForgottenThoughNoOtherOrderIsInDoubt` fails without the mend.
