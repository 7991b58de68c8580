# Bug 188: a routine change of key lifted a revocation on some satellites

## How it showed
A tester revoked a nation on one satellite, and then changed its key as the runbook says. The nation commanded that satellite again, and nothing had told the voters.

## Cause
Every grant lifted all the revocations that its proposer had seen carry. Only a grant on all satellites replaces a nation's voice, so there was no way to change a key and keep them.

## Fix
If the nation still commands one of a grant's satellites, the grant continues the revoked mandates, and so is revoked where they are (`Mandates.KeepRevocations`). To reinstate it, name just the revoked satellites, or set `reinstates`.
A motion now shows where it lifts a revocation, in the API, `boreal motion list` and the console.

## Tests
`TestAChangeOfKeyKeepsARevocationOnSomeSatellites`. Drills set `reinstates`, the simulator words its own motions, and the trials and `bench/promises` reinstate only where all is revoked.

## Cost
To reinstate on some satellites and change the key on all takes two motions at the command line.
A grant to a nation that is revoked everywhere lifts every revocation, an older one on some satellites too, as its voters see.

## Review
With real processes, the revocation outlasted two changes of key and the loss of the satellite's disk. Orders and gifts were refused there, and went through elsewhere, and the new voice voted.
After a reinstatement nothing was `uncleared`, and orders ran. Rival keys were only read through. The test fails without the fix.
A change of key that was proposed beside a reinstatement undid it, which is [bug 201](bug-201-a-change-of-key-undoes-a-reinstatement.md).
