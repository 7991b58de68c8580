# A damaged mirror is replaced while the replica runs

**The problem.** Damage in the mirror used to take its label off, so that the next start would empty it. The read that
met the damage still panicked. An independent check overwrote bytes in stopped replicas' files: 35 corruptions gave 14
panics, one of them 74 s after the damage was logged. Other replicas stayed up and logged thousands of lines. Every panic's
stack went through the mirror; none came from the Raft state. A late crash can stop a nation that has a sibling down, and
it was all for data that can be fetched again.

**The choice.** The mirror is only lent, for one call. A panic of the disk within that call condemns it, and so does
damage that Pebble finds in the background. The followers are stopped, what they heard is forgotten, and an empty mirror
takes its place. Treating a failed read as an empty one would have been less code, but a list would have come back short.

**A failed write** was still fatal, since Pebble panics over its log and waits for ever over a table. The mirror now sits behind
the same fuse as the ledger: the first failed write condemns it, and it gives up its room at once. We used to let it wait for
the disk, and a test said so. But a start then waited too, for data that can be fetched again.

**An honest relay was blamed** three times in one outside run, while its mirror was being damaged. A log is now checked against
its owner's signature before it is relayed, and before a fork is reported from it. A test removes or swaps each record in turn.

**A refilling mirror answered 200** with part of the list. An old mirror looks like a good one, so now every start counts as
behind, for each partner, until one of these:

- The partner says that nothing is missing. That alone would blind a cut-off nation at each restart.
- It has what its siblings have, and one of them has caught up.
- All its siblings answer, it has what they have, and nothing has come from abroad for 3 s. This is for a whole nation that
  restarts while cut off. After a minute, a replica in touch with its group stops waiting for a dead sibling.

Siblings keep only a day of the log, so a replica that is further behind takes a streamed copy of all that a sibling has of
that partner. It counts whole or not at all. Orders never wait for any of this: they read the mirror only to guess who could lend.

**A copy that failed kept the mirror empty.** A review found this. Each try began by erasing what the partner had sent, five times a
second. So siblings with another layout, as in a rolling upgrade, left the replica at 503 with its partner in reach. Nothing is now
erased before the first records come, and after a copy that breaks off the next waits 3 s, then twice as long each time.

## What a kill took
We had thought that an unsynced mirror lost claims only in a power cut. An outside check killed a cut-off nation whole, and its lists came
back without the last ten. Pebble keeps the end of an unsynced log in its own memory. Syncing each chunk would add some 30 syncs a second
to the disk that orders wait for, and syncing before each list would do so just when a catch-up has most to flush. So the mirror's log is
now handed to the kernel at each commit, and synced only when it is closed.
