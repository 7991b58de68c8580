# Stations and satellites with wrong clocks

## The problem
A station whose clock jumps an hour ahead seals an hour of plans too soon and drops their contacts. A satellite whose
clock does so expires an hour of orders, and runs the rest an hour early. Stations and partners may also lie about the time.

## What we chose
A median of the owners' heartbeats comes up to half a second too late: the damage is done at the jump. So the clock is
a flywheel. A jump in the process's own clock is cancelled at once, against the monotonic clock. Time then moves only if
a quorum of witnesses agree, or if one witness agrees with the process's own clock. A station's witnesses are the owners
attached to it. A satellite's are the nations whose stations call it, one voice each.

## What failed
A reading that was held up looks like a clock that is behind.
1. At first any quorum could set the clock back. Under the race detector one stale heartbeat set a station back 601 s.
2. We then asked that readings stay behind for a second. In a drill on a starved machine (load 1,400), satellites with
   true clocks still set them back ten times, because a backlog lasts longer than that.
3. Now the readings must be behind by a steady amount. And a satellite asks for the time, and ignores an answer that
   takes more than 250 ms.

## Measured
One drill of 3 nations, 6 stations and 6 satellites at 120 times real speed, with 16 faults on stations and satellites:
every promise that it tried held, and none of 64 cutoffs was missed. The satellite that was skewed by -900 s in flight
ran 307 orders and expired none. A station restarted 5,000 s ahead set its clock by the owners'.

## What is left
A satellite that *starts* with its clock ahead has nothing to compare it with. Stations correct it, but time on board
never goes back, so the orders in between end as `no_record`. In that drill, a start 2,000 s ahead cost 56 orders,
counting those that any restart costs. They were reported truthfully.

Steering keeps orders from being lost. It is not what keeps them from running twice: see [vouching-for-the-time.md](vouching-for-the-time.md).

A suspended machine leaves a satellite behind. When a host paused ours for 15 s, five satellites ran 124 orders 30 mission minutes late, once and in order,
until stations set them right. To the process, that is a leap of the wall clock. We could expire whatever is due while the wall clock is ahead of the kept time,
but then one bad time server costs every order until the next contact, which is what steering was built to end. We kept the rule, and state the limit.

In a fast trial on a busy host, owners' messages that are steadily a second late can set a station's right clock back, and then forward again. It seals a plan twice, and drops nobody from it.
