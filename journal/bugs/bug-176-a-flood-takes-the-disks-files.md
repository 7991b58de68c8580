# Bug 176: callers with no token crashed replicas that had a low limit on open files

## How it showed
A tester started an Accord with a limit of 4,096, and held 4,300 silent connections at each API port. All three replicas died, twice each, when their stores could open no file. The unit in `deploy/` allows 65,536, and was safe.

## Cause
The lobbies of [bug 50](bug-50-strangers-stop-a-replica.md) were sized by constants, which come to 20,480 connections.

## Fix
They shrink with the limit, and leave half of it, or 4,096, for all else (`socket/files.go`). A process that hosts many satellites, as in a trial, has a lobby for each, and is not protected from a flood at all of them.

## Tests
`TestAFloodLeavesFilesForTheDisk` fails without it. In the tester's case no replica now dies, and every batch is answered.

## Cost
Fewer connections where the limit is under 24,576.

## Review
Its test fails without it. We ran the tester's case again on busy cores: no replica died, and all 62,000 orders were answered and kept. We did not flood a replica's other port at the same time.
