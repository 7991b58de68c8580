# Bug 203: the console's timeline did not say whose orders it might lack

## How it showed
The review of [bug 165](bug-165-a-timeline-of-one-page.md), by reading. In a browser, a partner that was `unheard` had a row like any other. An alarm named it only if it was also out of reach.

## Cause
The page took only the items from a list of claims.

## Fix
A partner's row now says `unheard` or `partial` if any page of the list did (`console/static/satellite.js`).

## Tests
`TestATimelineSaysWhoseOrdersItMayLack`, in a browser, fails without it. No test shows `partial`.

## Cost
None.

## Review
The test, which cuts real processes apart, fails without the fix. `partial` was only read against the API's type.
