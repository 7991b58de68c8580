# Bug 265: a revoked token could work the lab's controls at a replica that was cut off

## How it showed
A tester read it. Only `boreal up` has these controls.

## Cause
An administrator's other writes go through the ledger, which stops a revoked token. These went straight to the lab.

## Fix
The replica first catches up with a majority, and checks the token again.

## Tests
`TestAReplicaWithoutAMajorityPassesNothingOnToTheLab` fails without it.

## Cost
The console's lab doesn't work at a replica without a majority. `boreal lab` does.

## Review
On real processes, each replica passed on the status, a cut of its own nation, and the healing of that cut. The test passed 20 times with the race detector.
