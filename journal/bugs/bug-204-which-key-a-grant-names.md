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

## Review
The test fails without the fix, and the new words match what `web/mandates.go` does. The key is the present one as the motion is put, which led to the rest of [bug 201](bug-201-a-change-of-key-undoes-a-reinstatement.md).
