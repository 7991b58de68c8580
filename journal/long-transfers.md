# Long transfers over far and thin links

## The problem
With real processes, a ledger of 5.2 MB had not crossed 1 Mbit/s with a queue of 6 s after 122 s, though the link had carried 15.9 MB. Reading the code for every transfer found one kind of fault, in five places.

| transfer | after a break | also |
|---|---|---|
| a snapshot | began again | It put 4 MiB into the queue, and the line's probe waited behind that, so the leader hung up after 5 s. The receiver gave up if a message of 256 KiB took over 5 s |
| Raft's entries | went on | The same backlog, and the same hanging up |
| a mirror's history | began again | A sibling had 600 ms to say what it has, so one that far away was never read. A message had 3 s |
| the copy, read back | began again | It asked for 256 KiB in each round trip: 3.5 Mbit/s at most, at 600 ms |
| a backup | failed | A silent break held it until TCP gave up |

## The options
Only the chosen ones were built.

| option | why, or why not |
|---|---|
| Longer timeouts | Every real failure would be noticed later, and the queue would still be full for all else on the link |
| Treat siblings' lines as those between nations, which hang up only if a knock gets through | With fair queuing the knock does get through |
| A small fixed window | 32 KiB fills 384 kbit/s at 600 ms, and leaves 96% of 10 Mbit/s unused |
| Resume each transfer by its own keys | A snapshot and a mirror must be of one moment, so the sender holds state in any case, and the logic would be written twice |
| **One pipe that outlasts its streams** (`platform/bulk`) | Snapshots and mirrors write and read bytes as before |
| **A window from what arrived in two round trips** | It needs no rate and no loss. With one round trip and some slack it would grow by only 1.3 times a round trip at 600 ms |
| **A pulse from a sibling's server while a backlog arrives** | It covers Raft's entries, which have no window of ours. It is sent only while bytes come, so a cut in one direction is noticed as soon as before |

The copy is read from partners too, who are not trusted with a pipe's memory. So it uses only the window, over requests on a stream, and its cursor is its resumption.
A backup crosses HTTP and proxies. The replica keeps its iterator for two minutes, writes the same bytes again, and skips what the client has. The backup's running checksum would show a wrong join.

## Figures
In virtual time, with a queue that is never full (`TestATransferFillsTheLinkAndNotItsQueue`, `TestAReadingUsesMostOfAFarLinkAndLeavesItsQueueShort`). The pipe's figures include making the connection.

| what | link | used | longest queue |
|---|---|---|---|
| the pipe, for 40 s | 600 ms, 384 kbit/s | 95% | 1.2 s |
| | 4 ms, 384 kbit/s | 98% | 0.3 s |
| | 600 ms, 4 Mbit/s | 90% | 1.1 s |
| the copy | 600 ms, 384 kbit/s | over 90% | 1.4 to 1.8 s |

With real processes on a busy machine, one run each: the ledger of 5.1 MB crosses in 45 s, of which the link needs 41. A copy of about 13 MB is read over 600 ms and 10 Mbit/s in 12 s, and took 24 (before the last change below).
A backup of 1.8 MB crosses 600 ms and 384 kbit/s in 65 s, of which the link needs 37, though its connection is reset every 12 s.

## A try that failed
The reading first checked that a keeper still had the same disk by fetching its last answer again. With pieces of 180 kB and a break every 10 s at 384 kbit/s, it did little else, and had 2,071 of 2,500 orders after 90 s.
Now each answer names its last record by length and digest, and the keeper checks that. Nothing crosses twice, and a disk that is swapped between two calls is noticed too.

A keeper first answered each request with whole records, however little was asked for. With pieces of 53 kB the queue came to 3.7 s and more. One huge piece was blamed, and then the burst of first requests, both wrongly.
At 384 kbit/s such a piece takes 1.1 s, which the window counted as part of the round trip. The keeper now streams bytes, exactly as many as are asked for.

## Left
- A sibling's log, and Raft's entries, can still fill a deep queue. Their own lines outlast that, but others on the same link may not.
- The status has no figure for a mirror's history.
- The keepers' log paces itself, to a third of the link.
