# Bug 17: a hung disk went unnoticed

## How it showed
A follower whose fsync hung stayed ready while every read timed out. A leader that applied nothing kept the lead, so nobody sent orders up.
A leader whose fsync hung under load went on with its duties beside its successor.

## Cause
Readiness never looked at progress, and Raft's heartbeats don't touch the disk. Also, the loop waited once 1,024 appends were owing, and then never learnt that it was deposed.

## Fix
A replica that has had something to save or to apply for 15 election timeouts (4.5 s), and has finished nothing, isn't ready (`replica/stall.go`).
It ends its duties, hands over, and takes the lead from nobody. A leader whose offer isn't taken tries another follower.
The loop no longer waits for the log: beyond 1,024 appends it drops the leader's messages, which are sent again. If the loop itself hangs, as in a read
of old entries, another goroutine ends the duties and the readiness.

## Tests
In `replica/stall_test.go`: `TestAFollowerWhoseFsyncHangsIsNotReady`, `TestALeaderThatAppliesNothingHandsOver`, `TestALeaderWhoseFsyncHangsUnderLoadStopsLeading`,
`TestTheLeadGoesToTheOneReplicaThatApplies`, `TestAHungLogGathersOnlySoMuchAndThenCatchesUp` and `TestALeaderWhoseLoopHangsStopsLeading`. All run in virtual time.

## Cost
A single command or fsync that takes over 4.5 s now makes its replica unready until it ends, and may cost an election.

## Review
A command that hangs holds the ledger's lock, and `/readyz` waited for that lock, so it hung too and never said why. A replica that isn't ready
now answers without it (`TestAReplicaThatHangsWithTheLedgersLockSaysSo`). `/v1/status` reads the ledger, and still waits.

On real processes, a leader whose fsyncs were held for 40 s handed over, said so, and served again afterwards. A leader whose mirror's writes alone were held
stayed ready and went on taking orders. Nothing watches the mirror, which lies in the same folder.

In virtual time, groups of three and five with fsyncs or commands of 1 to 8 s on every replica neither stopped nor churned. Up to 4 s there was no election.
With an 8 s stall every 20 s, about 580 proposals of 900 were answered, against 740 before the fix, at one election a stall at most.
The reproductions came in as strict as they were.
