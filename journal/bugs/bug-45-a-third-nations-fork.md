# Bug 45: a third nation's fork, or its withheld log, killed transfers between two honest ones

## How it showed
An honest nation passed on what a liar had given it. Its receiver had been shown another deed under that number, or none. So the deed never credited it, and nor did its giver's later ones for that hour. Yet all were shown as arrived.

## Cause
A deed could be forked, and could be had only from its giver's log. A receiver said that it had a giver's deeds up to a number as soon as it had read them, credited or not.

## Fix
- A deed must be [countersigned](../countersigning.md), so there is only one under each number.
- Such a deed is good from anyone. A leader whose deed has waited for a second fetches what it rests on from that deed's giver (`node/fetch.go`).
- A receiver says that a deed has arrived only once that has credited it, for each satellite and hour apart (`ledger/arrivals.go`). One that comes after its hour counts as arrived, and one that never comes stays in transit.

## Tests
`TestADeedThatWasNotCreditedIsNotShownAsArrived`, `TestADeedThatItsGiverWithholdsIsFetchedFromWhoeverPassedItOn`, `TestPassingOnADoubleDealersDeedProvesNothingAgainstThePasser`, and on real processes `TestAPartnerThatWithholdsItsLogStopsNoTransferBetweenOthers`.

## Cost
See [countersigning](../countersigning.md#what-it-costs), which the five bugs share.

## Review
Fetching had no bound against two liars, and missed the room of a new key. Both are mended. See [the rules as built](../countersigning.md#the-rules-as-built), also for the tests that changed.
