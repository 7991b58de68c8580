# Bug 196: the way out of a halt for a lost setting of the time did nothing

## How it showed
The review of [bug 151](bug-151-a-lost-setting-of-the-time.md), with real processes. A nation halted because it had lost two settings of its time. As the runbook says, its time was set twice, and the halt overruled.
It then accepted four orders, and the satellite took none.

## Cause
`boreal set-time` answers with success, and does nothing, if the nation already goes by its clocks. That makes a repeat harmless. Bug 151's test gave the command straight to the ledger.

## Fix
A nation that has halted on evidence sets its time even then (`SetTime` in `node/time.go`). A restored one that nobody has vouched for still doesn't.

## Tests
`TestAHaltedNationCanSetATimeThatIsRight` fails without it. In the case that first showed it, all four orders then ran.

## Cost
In a halt, a repeated request begins one more era. If that is done to an old copy and a satellite hears it, the newer disks halt too, and need the same way out.

## Review
With real processes the way out worked with three replicas, asked in turn, and with two settings too many. But once the halt was overruled, `set-time` again answered with success and did nothing.
The mend of [bug 202](bug-202-an-overruling-hid-a-lost-setting.md) replaces this fix's condition: a right time is set only while a satellite knows of a later era, halted or not. That also ends the cost above.
