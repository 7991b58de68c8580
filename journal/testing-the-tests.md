# Testing the tests

**The problem.** The book and the ledger were written before their tests. When the tests came, the property tests and all
twelve trials on real processes passed on their first run. That says little until they are seen to fail.

**What there is.** The book meets random honest histories, and lies, in random order. The ledger has stories, and a random
walk of three ledgers and the real rules of a satellite. In both, every batch also goes to a twin that is loaded afresh each
time, and the two stores must stay the same, byte for byte. The trials (`internal/lab/trials`) aim one fault at one moment.
They use no hooks: pausing two followers holds a leader between taking a deed in and committing it, and a test that holds a
nation's real keys and history plays the liar.

**We planted thirteen mistakes,** one at a time, each against the one test that should find it.

| mistake | found by |
|---|---|
| a read with no barrier | the paused leader |
| the ledger goes by the leader's own clock | the wrong clock |
| a gift's id is ignored | the transfer, at its first step |
| no roll call after a restart | the rolled-back replica |
| never halting | the old backup |
| a revocation's cut is ignored | the revoked nation's late deed |
| a deed needs no funds | the lying partner |
| free seconds stay cached after a gift; a lane's number is not saved | the twin, within 6 walks |
| holds are not numbered first; a sealed order is cancelled on the ground | the walk, within 3 |
| commands are not sent again after a satellite restarts | **nothing** |
| an old boot's report is believed | **nothing**, in 100 walks |

The first miss is instructive. "Executed once or reported expired" is also true of a system that lets everything expire. The
trial now names one order that is on board when the satellite dies, and that must run. The second miss has a story of its own.
Both tests now fail with their mistakes.

**What the tests found.** One thing, while we wrote a story. A ledger restored from a backup halted only if a satellite had
seen a serial above its last. One that had been granting meanwhile had caught up, and did not halt. It now also halts on a
receipt for an order that it never sent there. If it had sealed the reused serial for the same satellite, it still couldn't
tell, and called the new order executed when the lost one ran. So a receipt now echoes the window's start, and how long before
it the order was saved. The start alone won't do, since both orders may well get the earliest window. A hash of the id would
let a station guess ids. The story is `a_serial_is_used_again`.

**What a restart costs.** In five runs of the kill trial, 7% to 18% of the orders did not run. In the four where we counted
reasons, all expired as `no_record`: a satellite that has restarted runs nothing until its next pass. The trial has three satellites, and kills one.

**A full disk** is played by a file size limit of zero, which needs no privileges. Writes fail with EFBIG, not ENOSPC.

## The check from outside, on `071908d` and `d8bffe8`
It was written from the requirements and our documents alone, and holds 26 promises against what its own clients recorded. On the code as it first
found it, four sorts of flood [starved sealing](sealing-in-a-flood.md). On very slow disks a nation [elected no leader](raft-on-pebble.md#elections-on-slow-disks)
and a satellite [loaded too little](on-board-state.md#the-uplink-doesnt-wait-for-the-disk). Our own tests had missed all of these.

After the fixes it played eight seeds, with 4.9 million orders and 2,086 faults, and two more after a last fix. Each of its checks caught planted
violations. It did not repeat the slow disks, which only our own tests cover. Nor did it try power cuts, full disks, lying partners or retention.

One of the eight failed `within_quota`: a cancellation came through between its reading of the orders and of the deeds, and the freed seconds were lent.
Its correction was too loose, as a reviewer showed with planted loans, and was tightened. A second reviewer found that still a little looser
than the original, if deeds were also numbered out of turn. That record does show the cancellation first, and the other nine runs pass the original check. In one run of ours on an earlier build the
same thing happened, and its record can't tell which came first, because a deed carries no time.
