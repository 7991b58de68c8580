# Raft on Pebble

**The problem.** A nation must commit in a millisecond or two, apply 50,000 orders a second, hold a month of them in
far less than 1 GiB, and serve within 5 s of a restart. Applying must never hold up a heartbeat.

**The shape,** chosen by reasoning and not by trial:

- The log and the state are two stores. The state is written without fsync, and synced before the log is cut. A snapshot
  arrives as a third store, and one write to the log switches to it, so a crash leaves the old pair or the new.
- Appending and applying have their own goroutines. Whatever gathers during one fsync shares the next.
- A snapshot and a backup are the same stream of keys. Copying files would be faster, but would copy damage too.
- A proposal may be appended only in the term that it was sent in. So once a later term's entry is applied, one that
  hasn't been seen never will be, and is sent again without the caller knowing.
- Pebble panics when its own log can't be written. So the file system under it has a fuse: after the first failed
  write it changes nothing more, nothing is acknowledged, and the replica stops with that error.

**Measured** with three replicas in one process, on loopback without TLS, with real fsync. The 32-core machine was
shared and busy, so repeats differ by a third. An order is one lookup that misses and three small keys.
`go test -bench Propose ./internal/platform/replica` repeats the first three rows; the rest were one-off runs.

| case | result |
|---|---|
| one client, one order a proposal | p50 1.1 to 1.5 ms, p99 3 to 6 ms |
| 96 clients, one order a proposal | 12,000 to 19,000 orders/s |
| 6 clients, 200 orders a proposal | 61,000 orders/s; applying is the limit |
| 21 idle replicas | 0.2 cores in all |
| 29 million orders (3.6 GB): 1,000 orders a proposal | 50,000 to 64,000 orders/s |
| the same: an empty replica catches up | 57 to 69 s; live proposals meanwhile p99 7 to 15 ms |
| the same: crash at full load, until it serves | 3.1 to 3.4 s, nearly all in opening the stores |
| the same: peak memory of all three together | 1.0 GB |

In virtual time, callers wait about 80 ms when the leader is killed, since a follower whose stream breaks doesn't wait
out the timeout, and 5 ms when it hands over. A leader that just goes silent costs the timeout, 300 to 600 ms.

**Wrong guesses.**

- We thought that bloom filters made a miss cheap. Pebble's `Get` never uses those of the last level, where most keys
  are. One iterator for each batch, with `UseL6Filters`, took a young store from 55,000 orders/s to 72,000. On the
  month's store `Get` gave 20,000.
- We thought that the cache's size set the memory. Cutting it from 256 to 160 MiB left the three at 1.7 GB. The cause was
  glibc keeping freed blocks in an arena for each thread. Writing the month's store peaked at 599 MB; with two arenas and
  large blocks mapped, at 118 MB.
- We halved the memtables to speed up a restart. It took as long as before. Memtables of 8 MiB cost more processor time
  than 32 MiB for about the same rate, so they stay at 16. A profile shows compaction, not replay: Pebble's `Open`
  waits for the compactions that its first flush sets off. Holding them back until it returns is still to do.

## Elections on slow disks
An outside check ran while the machine's fsyncs took over a second. A nation with all three replicas up went from term 3 to 20, and answered
nothing meanwhile. A vote counts only once it is saved, so with a timeout of 300 to 600 ms every candidate gave up before its votes came.
In a test with fsyncs of 0.7 to 2 s, no leader was elected in a minute.

A longer timeout would slow every ordinary failover. Stopping a candidate's clock while its own disk works would not help when the slow disk is
the voter's. So after two terms without a leader, each further election gets twice as long, up to 16 times. The same test now serves again
after 6 to 16 s. A partition costs nothing, because PreVote keeps the term still.
