# Bug 27: a stale or short view of partners passed for complete

## How it showed
While a backlog crossed a thin link, a list of partners' orders left a partner out of `unheard` though its view was 17 s old. Three more were found by reading:
a view's age could be 3 s too low, a nation that had lost its mirrors said 404 for an order that it once showed, and lists were short after a snapshot without saying so.

## Cause
A partner counted as heard if bytes were coming, and its view had ever been whole. A replica signed the present time, though it had made sure that it was current
up to 3 s before. Look-ups and lists didn't ask what the mirror might lack.

## Fix
- A partner is heard only while its view is under 5 s old.
- A signed head says how long ago its replica last made sure (`lag_ms`), and the age includes that. The time itself stays the present, since relays' heartbeats must be seen to be live.
- A look-up that finds nothing gets 503 until that partner has been heard.
- A list says under `partial` from when each partner's orders are whole, and `boreal partners orders` prints that and who is unheard.

## Tests
`TestAPartnerWhoseBacklogIsStillComingIsUnheard`, `TestAViewIsAsOldAsItsSourcesLastConfirmation`, `TestAnOrderOfAPartnerNotHeardSinceTheStartIsNotDenied`,
`TestAListAfterASnapshotSaysFromWhenItIsWhole` and `TestAListOfPartnersOrdersSaysWhatItMayLack`. Each fails without its part of the fix.

## Cost
A new field in signed heads, and one in the API. Ages read up to half a second higher, since replicas make sure twice a second. A partner whose wall clock is over 5 s behind
is always listed as unheard. A replica that restarts while cut off can't say 404 about a partner's order until it hears that partner.

## Review
Nothing broke. No test showed that a node hands its last confirmation to its feed; `TestAReplicasHeartbeatsSayHowLongAgoItLastMadeSure` now does.
A wrong wall clock, the partner's behind or ours ahead, makes a list say `unheard` when it need not, and nothing but lists asks that question.
The test of a backlog waits for a view that is 5 s old, where the reproduction slept for 15 s. That is stricter, and it fails without the fix.
