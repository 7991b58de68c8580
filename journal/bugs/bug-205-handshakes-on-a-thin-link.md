# Bug 205: after a cut, the handshakes on a thin link timed out together, again and again

## How it showed
A tester saw `TestOrdersReachAPartnerOverAThinLinkAfterACut` fail once in 20 runs. The others took 47 to 65 s of its 75. In two that were traced, the feeds had no line for over 40 s of that.

## Cause
All lines call at once when a cut ends. At 0.25 Mbit/s their handshakes took over 5 s together, so each was given up and begun again.

## Fix
The whole handshake may take 20 s. Reaching the address, silence, and a caller's showing its key are each still bounded by 5 s.

## Tests
`TestASlowHandshakeIsNotGivenUpWhileItMoves`. The trial is unchanged, and now takes about 20 s.

## Cost
A member that trickles can hold a handshake for 20 s. On a link that is thinner still, the server's 5 s may have the same effect.

## Review
The test fails without the fix. With real processes, a listener took a dead replica's port. Callers left a silent one after 5 s, as before the fix, and one that sent a byte a second after 20 s.
So the restarted replica went unheard for 13 s while that one held their calls, which is the cost above. On links of 1.8 s, a partner was heard 0.4 s after a cut ended.
In one run on busy cores callers seemed to stay 26 s with the silent listener. That did not repeat, and was not explained. We did not try a thin link again.
