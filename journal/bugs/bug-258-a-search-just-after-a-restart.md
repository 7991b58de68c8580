# Bug 258: a replica that had just restarted said that opportunities couldn't be had

## How it showed
A tester restarted a follower, or paused it for 6 s. For 0.3 s after that, its search gave `none` for every sighting of an order that had to borrow,
and STAPI's gave an empty list. The order itself was granted there.

## Cause
The search had a judgement of its own, which went by the partners that the replica heard at that instant, and knew no doubt.

## Fix
The search of opportunities now judges a sighting with an order's code, and so counts on the lenders that an order would wait for.
An item that would be `none` waits while it hangs on a station in doubt, a timetable being planned, a key being sought or a mirror whose writes stand still.
After 5 s the search gets 503. A cut-off nation has its answers as soon as its orders do.

## Tests
`TestASearchSaysThatASightingCannotBeHadOnlyIfAnOrderWouldBeRefused` fails with the old judgement. The tester's case now passes.

## Cost
A search may wait for a few seconds. In the first seconds of a cut, or after a restart during one, it says `borrow` for what nobody can lend.

## Review
The tester's script was run once with each program, as real processes. With the old one, the restarted follower listed no opportunity, while the leader listed 16 and the order was granted.
With the new one it passes. Reading found no wait without an end: all of them share the search's 5 s.
