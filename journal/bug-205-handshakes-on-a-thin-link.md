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
