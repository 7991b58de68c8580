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
