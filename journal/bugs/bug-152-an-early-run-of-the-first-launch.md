# Bug 152: a second launch ran an order that the first had started early

## How it showed
A review of [bug 4](bug-04-satellite-founding.md) found it by reading, and a test confirmed it. Stations had put a launch's clock 24 s ahead, and it ran an order that much early. Its reports were lost.
It was founded again at once, with nothing left of it. The owner sent the order again, and it ran twice.

## Cause
Any other boot skips the windows that open within a leeway of its start. A launch skipped only those before its start.

## Fix
A launch skips them too (`mayHaveRun` in `onboard/command.go`).

## Tests
`TestASecondLaunchRunsNothingThatTheFirstStartedEarly`. The windows in `TestAFloodOfTombstonesFillsOnlyItsOwnLane` opened a second after the launch, so they would now get no answer. They open ten minutes after it, and its checks are the same.
For the same reason `TestAWindowIsNotMissedBehindSegmentsThatShareACommit` begins a minute after its launch.

## Cost
A launch runs nothing in its first 25 s, which is less than the cutoff before its first contact.

## Review
The test fails without the fix. The bound is just that of an early start, and a segment's leeway counts before its commands do. It was only read and tested: real processes would have to be founded again within a leeway.
