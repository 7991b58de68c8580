# Bug 119: a watch skipped changes in silence while one replica had no room for it

## How it showed
A tester of the clients found it, with no fault. A client followed 400 orders, of which 256 found room. Its watch of all orders then showed only the last 50 of 100, and no error.

## Cause
A stream always went to the same replica, whatever that answered. `Watch` tried again without a word, and its caller couldn't know when it had opened.

## Fix
A stream goes on to the next replica after a 429 or a failure, and so does a backup. A watch of many that none will open ends with `ErrWatchBroke`. `WatchFilter.Opened` says when it is safe to list.

## Tests
`TestAStreamOpensAtAnyReplicaThatHasRoomOrSaysThatItDidNot`. In the tester's case all 400 open, and the watch shows all 100.

## Cost
A watch of many that begins while no replica is ready for 2 s ends with an error, where it used to wait.

## Review
Held. With real processes all 400 watches opened, and the watch of all showed 100 orders of 100. The test fails if a stream tries only one replica. A watch that opens during an election was not run.
