# Keepers are sent the log and its bases

**The problem.** The stations' [copy](a-copy-elsewhere.md) is selective, so each feature needs rules for being copied and merged, and a nation that loses its disks gets only some of its ledger back (bug 985).
If keepers hold the log itself, the ledger comes back exactly. This is the first half of that: they are sent it, and nothing waits for it yet.

## What names a place in the log

| option | verdict |
|---|---|
| Raft's history, term and index | Disks that go back use all three again, with other entries. That is the very case that the log is for |
| A hash chain kept by package `replica` | Replicas are upgraded one at a time, so each would begin its chain at another entry |
| The same, begun afresh at each new leader's first entry | Two branches with the same term would look alike |
| **A hash chain in the store, begun by the first entry of ledger 45** | No earlier release applies that entry. It is in every backup, and a restore breaks it on purpose, since a restore changes the store outside the log |

The leader stores no past digests. To judge a keeper's end it hashes its own Raft log from there, and compares the result with its own state's. That reads at most the 128 MiB that Raft keeps, once for each connection.

The digest was first saved after its entry. But the ledger's checksums cover it, and frozen rules take theirs within the entry. So in the test of the next release, replicas that had more of their log to replay
were outvoted and gave up their disks. It is now saved first.

## Who makes a base

The study had every replica take a checkpoint at one entry, so that any leader could go on with another's transfer. Its review found that the replicas' streams differ, and that a splice is unreadable.
Here a base is one replica's file, named by its hash, and a keeper has one unfinished file for each replica. So nothing is ever spliced, and no replica works for a base that it doesn't send.
The cost: while leaders change faster than a base crosses, it takes up to three times as long.

A base is read back twice. Its maker opens it as a rebuild would, and the keeper hashes what is on its disk before it drops the last.
Reading it back over the link would prove no more, and would double the traffic.

The study also made a base daily. We make one only when the log has outgrown the last, which bounds a rebuild's time as well and has one rule fewer.

## The keeper's disk

We first meant to use bbolt, which a station has already. But a damaged page panics, and each commit takes two flushes. The spool takes one, and survives damage. It gained `Drop`.

An entry can have 3 MiB, and a spool's record 1 MiB. So a piece may be a part of some entries, which also lets a large one cross a thin link in steps.

## The pace

A transfer shares its link with the copy, which orders wait for. So one message is on its way at a time, and grows until it takes half as long again as the quickest. That is about a third of any link.
The test plays 384 kbit/s and 10 Mbit/s at 600 ms, with a cut every ten seconds and a new leader every 25.

## What the gate will need

[The next step](a-recovery-needs-no-partner.md) says what became of these.

- **Spares get no log.** One must be level with it before it can stand in.
- **A round is one call a second.** Orders can wait only for a stream.
- **A leader whose log differs begins another run,** and its base replaces the keeper's. Only the copy's checks, which halt an old ledger first, keep it from replacing a better one. Ballots must take their place.
- **Damage to an older piece stays a gap** until the next base. `boreal keepers verify` finds it, but nothing mends it.
- A base is named by an unsigned hash, and only its contents prove whose it is.
