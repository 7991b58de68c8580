# Bug 52: a partner could have a satellite image another's secret target

## How it showed
Nation 2's station carried nation 0's segment. Nation 2 put that ciphertext into a segment of its own, beside a command with the same
serial, and the satellite aimed nation 2's command at the secret place.

## Cause
Targets were encrypted to the satellite inside a signed segment, and we took the signature to cover them. It does, but anyone can sign
the same bytes again.

## Fix
HPKE's `info` has a hash of the segment's nation, mandate, satellite and commands (`msg/targets.go`). In any other segment the
ciphertext doesn't decrypt, and that segment is rejected. Binding only the sender would have stopped the partner, but a thief of the
owner's key could still have replayed every ciphertext that stations had recorded.

## Tests
`TestASecretTargetServesOnlyTheCommandThatItCameWith` tries both the partner and the thief. Both fail without the fix.

## Cost
No bytes on the uplink. Each end encodes and hashes the commands once more, in segments that have targets. The ciphertext's label is now
`boreal targets 2`, so a node and a satellite from either side of this change can't exchange targets.

## Review
Nothing broke. What the hash leaves out (the boot, the times, the deeds) lets a ciphertext serve only the same owner's same commands. Other tests changed only in their calls.
