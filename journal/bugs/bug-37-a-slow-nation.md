# Bug 37: orders ran twice if all of an owner's replicas were behind

## How it showed
All of a nation's replicas restarted with clocks 900 s behind, and satellites came back empty and behind too. Orders that had run were sent again, and ran again.

The review of the first fix found its mirror image. A nation and a satellite are ahead, and an order runs early while the nation is down. The nation comes back
with right clocks after an outage that is longer than the leap, so its ledger only goes forward, and sends the order to an empty boot again.

## Cause
The ledger dated the satellites' restarts by its own time, and had no doubt of it, because its replicas agreed. In both cases its time had moved on by less than
had passed, while the satellite counted on from the time that it had been given.

## Fix
The first fix gave the time three witnesses. The [kept clocks](bug-15-a-nations-time.md) ignore the fault, through any restart of the processes. If all the
machines restart and show a time before the ledger's, it runs on from its own, with a doubt that has no bound. And the doubt always reaches to the time
that a majority of the nations give. A satellite that restarts skips the windows within the doubt.

That left a cut-off nation whose clocks are behind by less than its outage, and the mirror image, where they are right. No clock on the ground shows either.
So the second fix asks none (`ledger/gaps.go`).
- The ledger notes each **gap**: a step of its time that no monotonic clock has measured. Segments name the last one.
- A satellite reports its **lead**: how far the time that it has counted on to is ahead of the segments since that gap. It asks for a fresh one if that seems long.
- When a satellite restarts, the windows that it skips reach further by its last boot's lead. If that boot never gave one, they reach to the last order that was sealed.
- A gap never lets the ledger date a boot earlier than it had.
- A launch counts on from its own clock, so it has a lead over a nation that is founded behind. No boot's lead is therefore taken for known until a majority of the nations has once agreed with the nation's time.

Options that lost, by argument:
- **Never send an order to a second boot.** Every restart of a satellite would cost all that was sealed. Now that takes a second fault.
- **Partners or stations as witnesses.** In the mirror image they all agree with the nation, and in a cut there are no partners.
- **Another satellite as witness.** Its uptime measures an outage, but not what time a different satellite was given before that.
- **A satellite forgets the old time at a gap.** Orders that are on board, and would run at the true time, would be missed.

## Tests
`TestNoOrderRunsTwiceThoughACutOffNationsMachinesAllRestartBehind` and `TestNoOrderRunsTwiceThoughAnOutageHidesAWholeLeap` were expected to fail. Their first batch after the outage now says
from when it has counted, as a replica's always did. They fail without the fix, as does each test in `ledger/gaps_test.go`. One of those is a random walk of outages, wipes and replays.
`TestReplicasThatRestartGoOnCountingFromTheSameTime` holds that a restart of the processes is no gap.

The first fix has `TestABadTimeServerMovesNothingThroughARollingRestart`, `TestMachinesThatAllRestartBehindOwnUpToTheDoubt` and `TestAMarkIsCarriedOnlyWithinOneBootAndPace`.
The simulator has no gaps.

## Cost
After all of a nation's machines have restarted, a satellite that restarts before it has answered loses that nation's sealed orders, though every clock may be right. They end `no_record`
as their windows pass, and so does a later order whose window comes before the last of them. The same goes for a nation that has never heard a majority.
A gap costs one more reply for each satellite, and one in every contact while the nation stays behind. Segments and reports then grow by about 7 bytes.
The ledger's version and the wire's are raised, and `time.json` has a new field.

A lying majority of the nations can raise the doubt, and so cost a nation its orders on satellites that restart meanwhile. So many could revoke it anyway.

## What it assumes
A monotonic clock that stops, with the machine's clock, on most of a nation's machines leaves no gap to see. Only a majority of the nations shows that.
A nation that is founded behind is believed if enough partners share its error, or lie.

## Review
Clocks that were known to be behind were believed, with no doubt, once they had overtaken a ledger that stood still. They must now reach the guess,
which runs on (`TestClocksThatWereBehindTheLedgerAreNotBelievedForOvertakingIt`).

## Review of the second fix
With real processes, every machine of three nations came back 2,600 s behind after a longer outage, and satellites came back empty, some at once and some later. Before the fix, the check of promises found 167 second
runs and 109 false endings. With it there were none. Orders ran late either way, since nobody knew the true time. Two things did not hold:
- **An idle nation's second gap was taken for its founding,** if it seemed to end within ten minutes of the first. The old leads then stood, and an order ran twice. Now only a nation that has had no gap
  can be at its founding (`TestAnIdleNationsSecondGapIsNotTakenForItsFounding`, which failed before). This was not shown with real processes. The ledger has a new version.
- **A resumed `boreal up` lost its sealed orders:** [bug 136](bug-136-a-resumed-accord.md).

The two tests that were expected to fail are as strict. They only gained what a replica's first batch says, and they fail if no gap is noted. So do the others, but the random walk did in only five runs of nine.

## Review of the second gap
By reading, the change only turns a founding into a gap, which is the more careful of the two. With real processes, a nation that had had no order restarted twice within seconds, each time without its saved time.
Its first four orders then ran, once each, in five runs of five. Its clocks were right, so this shows that the fix costs no order, and not that it is needed.
