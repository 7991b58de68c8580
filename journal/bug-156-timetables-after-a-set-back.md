# Bug 156: After the time was set back, a nation's own stations kept no contact

## How it showed
A review of the node found it, and real processes showed it. A nation of three restarted with its clocks a year ahead, and an administrator set the time back. The nation was then cut off.
An order that it granted eight hours later never went up. Partners' orders that counted on those stations would have been lost too.

## Cause
Each stream to a station remembers up to which hour it has sent timetables. That was now a year ahead, and nothing ended the stream.
A leader whose own clock was ahead could do the same for up to two days, with one heartbeat at a moment when it did not know the nation's time.

## Fix
A stream whose hour has gone back sends its timetables again from the start.

## Tests
`TestAStationIsToldItsContactsAgainOnceTheTimeIsSetBack`. With the fix the order ran on real processes too. That run takes two minutes, and was not kept as a test.

## Cost
None.
