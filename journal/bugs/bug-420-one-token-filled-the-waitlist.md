# Bug 420: one token's flood could fill the waitlist for all

Fixed. Found by a model that traced a modest desk's 429 in unreleased work, where a batch admits its parts faster.

## How it showed
At most 16,384 orders wait for the leader. Once one token had that many, any other token's order that had to wait got 429.
The released ledger does the same in the test below. It was not seen on released processes, which usually find a token's backlog lagging, and turn it away, before it fills the list.

## Cause
The limit was the nation's, and not shared among its tokens.

## The fix
A full list still takes the orders of a token that has less than an equal share, as the API's gates do.

## Cost
With n tokens flooding, the list can grow to about ln n times its limit.

## Test
`TestATokenThatFillsTheWaitlistShutsNoOtherOut`.
