# Bug 184: after one heartbeat from a clock that was ahead, a partner was not heard through relays

## How it showed
A review of the feed suspected it, and a test of feeds showed it. One heartbeat is dated a day ahead. The partner was then `unheard` through any relay for a day, though its clock was mended.

## Cause
A relayed heartbeat counts only if it is newer than the last, since a relay could replay it.

## Fix
Heartbeats that are dated over 5 s ahead of our clock are compared only with each other.

## Tests
`TestAPartnerIsHeardThroughARelayThoughItsClockWasOnceAhead`.

## Cost
A lying relay can use such a heartbeat twice and not once: at any time, and again when its date comes (bug 168). A clock that goes from far ahead to less far ahead is still unheard through relays.
By the code that is no wrong answer, so it has no row. Its entries are still taken in, and loans need a direct link, on which any heartbeat counts. Only the status and `unheard` err, by calling a fresh view stale.

## Review
A tester read the fix, and saw its test fail without it. The replay that it allowed no longer makes a view fresh, since bug 168's challenge. A wrong wall clock was not tried on real processes.
