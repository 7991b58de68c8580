# Bug 142: the floor was a quarter of what was still in reach, and not of the share

## How it showed
The check of promises, once: after `drain` with seed 2701, a lender could grant only 22% of its share of the coming hour.
The review of that lead found that lanes do the same to any hour. With half of them past an hour, a raid left room for 12%.

## Cause
Seconds behind a lane, or before the nation's next own contact, rightly don't count as kept. But they were also left out of the share of which a quarter must be kept.

## Fix
The quarter is of the whole share (`ledger/floor.go`). If less than that is in reach, the nation lends none of it. What is out of its reach it still lends.

## Tests
`TestTheFloorIsAPartOfTheWholeShareThoughSomeIsOutOfReach`.

## Cost
Less is lent of the present and the coming hour, and of hours that many lanes have passed. `crisis`, cut down to 72 satellites and one replica a nation, filled 92.0% with the fix and 93.8% without,
in one run of each. That is within what such runs may differ by, but we did not measure that. The ledger's version rose.
