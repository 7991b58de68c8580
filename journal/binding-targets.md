# Encrypted targets are bound to their commands

**The problem.** Targets were encrypted to the satellite, inside a signed segment. We took the signature to cover them. It does, but
anyone can sign the same bytes again. A partner whose station carried the segment put the ciphertext in a segment of its own, with a
command that had the same serial, and the satellite aimed that command at the secret place.

**The choice.** HPKE's `info` now has a hash of the segment's nation, mandate, satellite and commands. That costs no bytes on the uplink, and
one more encoding of the commands at each end, only for segments that have targets.

Binding only the nation and mandate would have stopped the partner. It would still let a thief of the owner's key replay every
ciphertext that stations had recorded under that mandate, and so learn past targets. The test tries both.
