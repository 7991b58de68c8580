# Bug 187: slow readers of a watch filled a replica's memory, and were not disconnected

## How it showed
A tester opened twelve watches with one `read` token, and read each at 100 kB a second while desks sent 14,000 orders a second. The replica grew to 2.9 GiB, and no watch ended.

## Cause
A watcher could fall 1,024 batches behind, of any size. One that was then dropped was still sent all of those, at its own pace, and held them meanwhile.

## Fix
It may also fall only 65,536 orders behind, and its backlog goes when it is dropped (`node/watch.go`). All watchers share those changes. Each may still hold the one batch that it is writing.

## Tests
`TestAWatcherThatFallsBehindIsEndedAndKeepsNoBacklog` fails without it. In the tester's case the replica now reaches 681 MiB, where it has 634 with no watch.

## Cost
A slow reader's watch ends sooner, and it must open another.

## Review
Its test fails without the bound on orders. By reading, a dropped watcher gets no change after one that it missed. No watch that kept up ended early in the review of bug 166, or in the case of bug 191.
In the tester's case the slow watches now end, but only once they have read what their sockets held, which took about a minute.
