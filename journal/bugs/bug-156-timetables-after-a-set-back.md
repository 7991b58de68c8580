# Bug 156: After the time was set back, a nation's own stations kept no contact

## How it showed
A review of the node found it, and real processes showed it. A nation of three restarted with its clocks a year ahead, and an administrator set the time back. The nation was then cut off.
An order that it granted eight hours later never went up. Partners' orders that counted on those stations would have been lost too.
A tester found it too, independently, and showed that one replica's wrong clock is enough, with an election or a pause of 1.4 s.

## Cause
Each stream to a station remembers up to which hour it has sent timetables. That was now a year ahead, and nothing ended the stream.
A leader whose own clock was ahead could do the same for up to two days, with one heartbeat at a moment when it did not know the nation's time.

## Fix
A stream remembers which of the near hours it has sent, and sends the others as soon as they are planned.

## Tests
`TestAStationIsToldItsContactsAgainOnceTheTimeIsSetBack`. With the fix the order ran on real processes too. That run takes two minutes, and was not kept as a test.

## Cost
While a near hour has no timetable, as for up to an hour after an outage, each heartbeat looks for it.

## Review
The tester's four cases hold on real processes. But the first fix only started again from the lowest hour, and that was not enough. A nation came back from 60 hours away with its clocks 3 hours ahead.
After `set-time`, a heartbeat sent the later hours before the three in between were planned, and two of five stations never got those. Hence the set of hours. That case now holds, and is in the test.

A tester read the second fix, and found no hour that it skips. But stations were told too few hours (bug 198).
