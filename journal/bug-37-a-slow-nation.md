# Bug 37: orders ran twice if all of an owner's replicas were behind

Partly fixed.

## How it showed
All of a nation's replicas restarted with clocks 900 s behind, and satellites came back empty and behind too. Orders that had run were sent again, and ran again.

## Cause
The ledger dated the satellites' restarts by its own slow time, and had no doubt of it, because its replicas agreed.

## Fix
There are three witnesses now. The [kept clocks](bug-15-a-nations-time.md) ignore the fault, through any restart of the processes. If all the
machines restart and show a time before the ledger's, it runs on from its own, with a doubt that has no bound. And the doubt always reaches to the time
that a majority of the nations give. A satellite that restarts skips the windows within the doubt.

## Tests
`TestABadTimeServerMovesNothingThroughARollingRestart`, `TestMachinesThatAllRestartBehindOwnUpToTheDoubt` and
`TestAMarkIsCarriedOnlyWithinOneBootAndPace`.

## What is left
All the machines restart, their clocks are behind by less than the outage, and no majority of the nations is heard. No replica can tell that from a
shorter outage. `TestNoOrderRunsTwiceThoughACutOffNationsMachinesAllRestartBehind` shows it, and is expected to fail. Doubting every such start
until partners are heard would let their silence stop a nation. Satellites that have stayed up could be witnesses too; that has not been tried.

## Cost
A lying majority of the nations can raise the doubt, and so cost a nation its orders on satellites that restart meanwhile. So many could revoke it anyway.

## Review
Clocks that were known to be behind were believed, with no doubt, once they had overtaken a ledger that stood still. They must now reach the guess,
which runs on (`TestClocksThatWereBehindTheLedgerAreNotBelievedForOvertakingIt`).

The bug also has a mirror image, which is open. A nation and a satellite are ahead, and an order runs early while the nation is down. If the nation comes back
with right clocks after an outage that is longer than the leap, its ledger only goes forward, and sends the order to an empty boot again.
It can't tell such a leap from an earlier outage. `TestNoOrderRunsTwiceThoughAnOutageHidesAWholeLeap` is expected to fail.
