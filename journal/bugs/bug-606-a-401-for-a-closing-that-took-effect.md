# Bug 606: a closing that took effect could be answered 401

Fixed. Found by a model that read the code while fixing bug 500. It was not seen on real processes.

## How it showed
`close` and `open` answer with the closures that remain. That read checked the token again. If it had been revoked just after the write, the answer was 401, which promises that nothing changed.

## The fix
The answer comes from the replica's own copy, which has just applied the write. Votes did so already. It saves a round trip.

## Test
`TestAChangeOfClosuresThatTookEffectGetsNo401`.
