# Bug 150: A partner that disowned its log and fell silent stopped every list

## How it showed
A review of the feed found it. A partner with a new key contradicts our copy of its claims for 5 s, so that the copy is erased, and is then not heard.
Every list of all partners' orders, and every read of quota, got 503 `refilling` until that partner spoke or the replica restarted. A liar could keep that up for ever.

## Cause
The erasure, which came with the fix of bug 59, marked the mirror as not filled. The loop that gives up waiting for a silent partner runs only after a start or after damage.

## Fix
An erasure takes back what was heard, and leaves the mirror filled. So lists name that partner as `unheard`, and a look-up that finds nothing gets 503, as for any partner that has not been heard since the start.
Running the loop again would not do: it copies the disowned log back from a sibling, and a liar could start it anew every 5 s.

## Tests
`TestAPartnerThatDisownsItsLogAndFallsSilentStopsNoList`.

## Cost
Until the true log has come, quota shows that partner with only the claims that have. No grant rests on that.

## Review
On real processes a thief's five orders were mirrored, the true nation came back with a new key, and it was killed as the first replica erased its copy. Lists and quota answered 200 throughout, and named it as `unheard`.
An order on the reader's own quota was accepted. When the partner returned, all three replicas listed only its true order. The test fails without the fix.
A replica that is down during the erasure was never filled again, which is bug 183.
