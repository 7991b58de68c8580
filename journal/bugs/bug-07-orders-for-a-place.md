# Bug 7: orders for a place were refused while the nation's own quota was free

## How it showed
Of 100 orders for one port in one batch, 92 were refused, and the same order was granted straight afterwards. A lone order was refused
though tomorrow was free. One that lacked only quota was refused `no_pass` or `not_visible` instead of being queued. A queued one stayed so after quota came.

## Cause
An order brings the ledger a few of its target's sightings, of which there may be thousands. Sixteen were chosen before the commit and never again,
so orders that came together chose the same ones. The search stopped at 512. If none would do, the reason came from the first sixteen. A queued order
kept its sixteen, even once they had passed.

## Fix
A few sightings can now grant an order, but never refuse it (`node/sight.go`).
- The first try brings the earliest sixteen, and is *partial*: unless the order is granted, nothing is saved.
- The replica then searches on, to the end of the order's range, and tries whatever has room, for as long as anything has. It does so again after borrowing.
- Only then is the order queued or refused, on the sightings that come nearest to a grant. So the reason is that of the whole range.
- The leader goes round the queued orders for places. If other sightings offer one more than its own, a `Resight` command replaces them.

## Tests
`trials/sightings_test.go` and `trials/places_test.go`, with `BOREAL_LONG`. `TestAnOrderForAPlaceGoesByItsNewestSightings` and
`TestSightingsThatAreFoundInStepsAreThoseOfOneSearch` cover the parts.

## Cost
The ledger has a new command and a new field, and so a new version. An order for a place that doesn't fit in its first sixteen sightings takes one more commit, and one that
borrows takes up to two more. One that fits nowhere costs a search of its whole range: a batch of 1,000 such,
for 72 hours at 65° north, took 20 to 30 s on two busy cores. While orders for places are queued, the leader spends up to half a processor on them, and takes twice that time for each to go round.

## Review
- The fix placed an order that needed a further search behind later ones of its batch. That is [mended](bug-23-a-batch-in-turn.md).
- `TestReplicasAgreeOnOrdersForPlaces` plays random partial tries, `Resight`s and cancellations on three satellites, against a replica that restarts
  before every batch. They agreed in 2,000 runs. The simulator still sends neither command.
- With 400 hopeless orders for places queued, and two nations of three replicas on two cores, 20 other orders were each answered within 12 ms, all ran, and the leader stayed.
- `TestAQueuedOrderForAPlaceIsGrantedOnceThePartnersAreBack` allowed 30 s, and is back at the reproduction's 15. `…WhileOwnQuotaSeesIt` is stricter than the
  reproduction, which gave the queue 3 s more. The tests that send an order again after 5 s do what a desk does after a 503, and allow no refusal.
  The reproduction of a lone order near the pole is like `TestAnOrderForAPlaceIsGrantedInAnyOfItsSightings`; it was run once more, and passes.
