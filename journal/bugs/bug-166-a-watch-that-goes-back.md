# Bug 166: a watch of one order could show an older state after a newer one

## How it showed
A review of the fixes, by reading. A test then saw a queued order lack energy, then storage, then energy, though only the last was true once the stream had opened.

## Cause
The watch subscribed, then read the order, and told the changes in between by their shorter history. But a history stops growing at 32 events,
and a queued order's new reason adds none. No newer state was dropped, since a history never shrinks.

## Fix
`Node.Watch` reads the order and subscribes in one step, between two changes (`node/watch.go`). The filter is gone.

## Tests
`TestAWatchShowsNothingOlderThanItsFirstState`.

## Cost
Changes wait for the lookup of one order whenever a watch opens.

## Review
Its test fails if the watch subscribes first. On real processes, 5,730 watches each opened as their order was cancelled, under load, while one replica was paused and another killed.
None went back, repeated a state or stayed open without the ending, and nothing hung. By reading, `untold` can't deadlock: a watch never takes `mu`, and `Apply` never takes `open`.
