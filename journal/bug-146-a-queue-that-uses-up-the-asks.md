# Bug 146: while no lender has its witnesses, queued orders hold up new ones at the leader

Open. It was found too late for a fix to be reviewed. It costs time, and gives no wrong answer.

## How it showed
The check of promises found it. `chaos-of-three` broke `no_stall` with seeds 2801 and 2802: orders waited 7 to 11 s while the link between the other two nations was cut.
With that cut as the only fault, 30 s long and under the everyday load, orders waited 3 s to over 4 s in two runs of four. All were at the third nation's leader, 15 to 28 s into the cut. A follower answered each retry within a second.

## Cause
Among three nations, that cut leaves both lenders without a quorum of witnesses. Three things then add up:
- Such a lender answers with an empty `Taken` (`node/lend.go`). The comment there says that the borrower passes it over, but the borrower can't tell that from a no for the hours that it asked about.
  So it tries other hours, up to six times for each lender, and sends surveys too.
- The leader starts a round for the queue every second, whether or not the last has ended (`borrowForQueue`). One queued order with a wide range thus wants more than the replica's 11 asks a second.
- The rounds pile up, and every ask waits about a second for its turn. A new order's round needs as many turns as theirs.

A run with each round logged showed this. The leader was up to 13 asks behind its pace, and one new order's round took 9.9 s over nine tries. The followers were never behind.
The records of `chaos-of-three` have no such log, so there the cause is inferred.

## Fix
None has landed. One is left to try, which the history keeps as 6259b28:
- `Taken` gets a field that says that the lender hears too few witnesses, and `askAll` then passes that lender over for the round.
- The queue starts no round until its last has ended. Alone, this passes the test, but the very next order waits 2.5 s.

With both, the test and the rest of `node`'s short tests pass. With real processes, the same cut held up no order for 2 s after its first seconds, with seeds 1 and 2, which had both shown the bug twice.
The machine was starved in the second of those runs. `chaos-of-three` and the long tests have not been run.

## Tests
`TestAQueuedOrderHoldsUpNoOtherWhileNobodyCanLend`, which is expected to fail. It runs the real borrower on a simulated clock, against two stand-ins that answer as such lenders do.
With one order queued for 20 s, another waits 6.4 s. A fix that changes the lender's answer must change theirs too.

## Cost
The fix would add a field to the protocol. One slow lender would hold up the queue's next round, by some 3 s. Not measured.
