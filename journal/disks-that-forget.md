# Disks that come back old or empty

**The problem.** Raft counts on every disk to keep its votes and the entries that it acknowledged. An old disk looks
like a good one. We began with a rule that was reasoned and not proved: at every start, ask enough of the others to
meet every quorum; those who answer fence the asker's earlier messages; the asker treats the highest term as voted in,
and votes only for logs as good as the best that it heard of.

**For three replicas the rule holds. For five it had two holes.** We saw both on paper while writing the code, and then
had Spin (`spec/rejoin.pml`) confirm them.

1. *The one who counts may not be among those who answer.* B votes for X, forgets, and hears from A, D and E, who know
   nothing of that term. X's request then reaches E, and X wins with B's old vote. B's new vote elects another.
2. *A replica that is itself starting may have forgotten too.* Two that lost their disks together count each other's
   answers, and neither hears from the one who remembers.

**For the first, we weighed:**

- All four others must answer. Then five replicas halt just as three do.
- The leader must be among those who answer, as in Viewstamped Replication. That covers acknowledgments, but not X,
  who isn't a leader yet.
- A vector of boot counters in every message. A disk that forgets can't count its boots.
- Random sessions, which we chose. Answering a roll call changes the answerer's session. Whoever sees a session change
  throws away its tallies and draws a challenge that later messages must echo. Nothing has to be ordered or saved.

etcd/raft has no call that lowers what a leader believes a follower has. A new election would do it, but every restart
would cost one. We remove the member from the leader's own configuration and add it again, in one step of the loop.
Without that, our tests get the panic `tocommit out of range`. With it, a wiped replica rejoins in the same term.

**For the second,** the asker needs all the others, or a majority of the group that has caught up since it started. The
price: of five, with one dead, two restarting together wait for the dead one or for an operator.

**Three smaller decisions.**

- An answer reports the log on disk, and a replica that is behind calls the roll again. Otherwise its floor could be an
  uncommitted tail that a crash has erased, and it would never vote.
- If most disks are empty, the group waits for an operator. The survivor may have been behind, and nobody can tell.
- A founder calls the roll like anyone else. So a founding flag left on is no worse than an old disk, except in a
  group of one.

**The model.** A log is its last term and first value. It checks one leader a term, and that no commit is replaced.

| replicas | terms | restarts | states | result |
|---|---|---|---|---|
| 3 | 2 | 3 | 4.9 million | holds |
| 3 | 3 | 2 | 10.3 million | holds |
| 5, two candidates | 2 | 1 | 12.0 million | holds |
| 5, two candidates, one roll call a start | 1 | 2 | 11.0 million | holds |
| 5, only answerers fence | 1 | 1 | 97,000 | two leaders |
| 5, starting replicas count | 1 | 2 | 7.0 million | two leaders |
| 3, no roll call; any majority; no term voted in | 2 | 1 | under 8,000 each | two leaders |
| 3, no floor | 2 | 1 | 15,000 | a commit is lost |

Our first model didn't finish three terms and two restarts in a minute. We let a disk forget only all its later terms,
dropped news that could change nothing, and used symmetry. The bounds are small, and liveness isn't checked.

**The tests** run real replicas over gRPC in virtual time, on Pebble's crashable file system. We took 15 rules out of
the code, one at a time. The first tests missed five, so we wrote more. One removal still passes: a candidate needn't
start over when a session changes, since the challenge already stops its old requests. We kept it as slack.

300 runs of random faults (705,521 answered calls) were linearizable by porcupine. Their logs still showed a bug. Raft
has a former leader pass a read on in the asker's name. The new leader took that for an impostor and hung up, and the
link stayed down for 3 s. Such reads are now dropped, and 120 more runs were clean.

**Where it ends.** If a majority of disks roll back at once, what only they held is gone, and no replica can tell.
A wrong `Vouch` can lose data too.
