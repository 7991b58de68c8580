# Bug 146: while no lender has its witnesses, queued orders hold up new ones at the leader

## How it showed
The check of promises found it. `chaos-of-three` broke `no_stall` with seeds 2801 and 2802: orders waited 7 to 11 s while the link between the other two nations was cut.
With that cut as the only fault, 30 s long and under the everyday load, orders waited 3 s to over 4 s in two runs of four. All were at the third nation's leader, 15 to 28 s into the cut. A follower answered each retry within a second.

## Cause
Among three nations, that cut leaves both lenders without a quorum of witnesses. Three things then added up:
- Such a lender answered with an empty `Taken` (`node/lend.go`). The borrower couldn't tell that from a no for the hours that it asked about.
  So it tried other hours, up to six times for each lender, and sent surveys too.
- The leader started a round for the queue every second, whether or not the last had ended (`borrowForQueue`). One queued order with a wide range thus wanted more than the replica's 11 asks a second.
- The rounds piled up, and every ask waited about a second for its turn. A new order's round needed as many turns as theirs.

A run with each round logged showed this. The leader was up to 13 asks behind its pace, and one new order's round took 9.9 s over nine tries. The followers were never behind.
The records of `chaos-of-three` have no such log, so there the cause is inferred.

## Fix
- The queue starts a round only a second after its last has ended. So its rounds never pile up, whatever lenders answer, and the pace has time to recover.
- `Taken` says when the lender hears too few witnesses, and the borrower passes that lender over for the round.

## Tests
They run the real borrower on a simulated clock, against two stand-ins. With one order queued for 20 s, another waited 6.4 s.
- `TestAQueuedOrderHoldsUpNoOtherWhileNobodyCanLend`: it now waits 0.05 s. The stand-ins give the new answer, and `TestALenderSaysThatItLacksItsWitnesses` shows that a real lender does.
- `TestAQueuedOrderHoldsUpNoOtherWhileLendersSayNo` keeps the old answer, and so fails without the first part. The wait is 0.7 to 1.2 s.
- `TestALenderThatLacksItsWitnessesIsAskedOnlyOnceInARound` fails without the second.

## Cost
The protocol has one more field, which an older program would ignore. A slow lender holds up the queue's next round: by 3 s if it doesn't answer, and by as many for each of its six tries if it answers as late as it may.
A long queue is gone through more slowly, by the time that its rounds take. That is by argument.

## With real processes
`chaos-of-three` held with seed 2801. With seed 2802 it still broke `no_stall`, in all three runs in which that was judged: 1% of orders waited 2.3 to 4.1 s, where the wait had been 7 to 11 s.
Some of those waited for [a station in doubt](bug-145-a-station-that-is-silent-for-a-moment.md). Others, at the third nation, waited up to 6.2 s, and were all answered within 9 s of the cut's end.
That is probably the six seconds in which a lender says that its witnesses are coming back (`vigil.mending`), which here they were not. It has not been traced.

## Review
Each part's test fails without it. `chaos-of-three` with seed 2801 held, but the machine was too busy for `no_stall` to be judged, so the first case has not really been run again.
Queued rivals among seven nations all got their loans with one round at a time.
