# Bug 116: one replica's wrong clock had orders for places refused for good

## How it showed
A tester of the clients found it. A follower started with its clock a day ahead. In four starts of five, one or two orders that were sent to it meanwhile were refused as `not_visible`.

## Cause
Until a replica knew the nation's time, `Node.Now` gave its machine's. An order's search took its range from that, and its try then waited for the true time. Some lists did likewise, and the command line reckoned times such as `3h` from the status.

## Fix
Searches and lists wait for the nation's time (`AwaitNow`), or say 503. `Now` falls back on the ledger's last time, which has certainly come. The status says `time_unknown`, and the command line then goes to a replica that knows.

## Tests
`TestNoPlaceIsSearchedForByAClockThatNoSiblingHasConfirmed` and `TestARelativeTimeIsNotReckonedFromAClockThatNoSiblingHasConfirmed`. The tester's case had no false refusal in five starts.

## Cost
A replica that doesn't know the time also says 503 to the list of satellites and to the console's tracks. The status has a new field.

## Review
Held. With real processes and a clock a day ahead, no order was falsely refused in five starts, and `3h` and `2h` meant what they should. Both tests fail without the fix.
No test covers the lists' wait. The console's clock doesn't look at `time_unknown`, but its orders take their times from the list of opportunities, which waits.
