# Bug 204: the console told a voter that a grant named the charter's key

## How it showed
The review of the console, by reading, and then in a browser.

## Cause
A grant that gives no key names the nation's present one. After a change of key that is not the charter's, and the question before the vote still said so.

## Fix
It now says "its present key" (`console/static/accord.js`).

## Tests
`TestAVoterIsToldWhichKeyAGrantNames` fails without it.

## Cost
None.
