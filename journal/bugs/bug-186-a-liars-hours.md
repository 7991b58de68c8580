# Bug 186: a liar could make each page of its claims read millions of records

## How it showed
A review of the mirror suspected it. In a test, a page of one open claim read the heads of all 30,000 hours that a partner had named. No answer was wrong.

## Cause
A query narrows its search by the heads of the hours in its span, and `maxLooks` did not count those.

## Fix
After 10,000 heads it gives up narrowing, and goes through the claims, which `maxLooks` bounds.

## Tests
`TestAPageDoesNotReadEveryHourThatALiarHasNamed`.

## Cost
A list that spans over 416 days of a partner's claims may have more pages that are short.

## Review
A tester read the fix, and saw its test fail without it. Giving up only widens the search, so it can hide no claim. It was not tried on real processes.
