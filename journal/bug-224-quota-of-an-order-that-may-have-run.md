# Bug 224: partners showed as free the quota of an order that may have run

## How it showed
A tester restarted a satellite in an order's window. The owner said that it had claimed 18 s and 9,000 J of that hour, and its partner said 0.
Borrowers plan by the same sums.

## Cause
The ledger keeps the quota of an expired order that may have run. The mirror freed it by its state alone.

## Fix
The mirror counts a claim with a doubt (`takesQuota` in `mirror/news.go`). A late receipt can end the doubt, so the former one is read from the mirror's own states.

## Tests
`TestAnOrderThatMayHaveRunKeepsItsQuota`.

## Cost
The mirror has layout 6, so an older one is fetched again.
