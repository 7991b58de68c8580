# Bug 576: a paged list missed an order that was tried again, or had it twice

Fixed. Found by a model that tested the clients.

## How it showed
A retryable refusal was tried again between two pages of a list. Newest first, the order was on no page. Oldest first, it was on two.

## Cause
The next attempt takes the refusal's place under a new serial, and a cursor was a bare serial. So the order jumped over it.

## The fix
A cursor also has the newest serial at the list's first page. The ledger keeps an index from each next attempt to the refusal that it replaced.
A page reads the entries since the list began, and shows those orders where they stood then. STAPI's list uses the same search. Earlier cursors still work.

A pointer under the old serial would not have been enough: the order must also be left out under its new one, and may be tried again several times.

## Cost
One small record for each next attempt, until its order's turn in the sweep. Each page reads those that are newer than its list.

## Test
`TestAPagedListHasEachOrderOnceThoughSomeAreTriedAgain`.
