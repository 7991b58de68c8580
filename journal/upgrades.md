# One version number, switched by a command

## The problem
Every format had a number of its own, and every program refused any but its own. So a new version needed the whole Accord to stop, and then refused the old disks.
Worse, nothing tied the ledger's number to its behaviour: a changed placement rule under the old number would have let replicas part in silence.

## The choices
**Replicate results, or version the rules.** If the leader sent its writes and not its commands, followers would need no rules at all. But an order is tens of bytes and its writes
are several records, and a new leader would still go by other rules. We kept commands, and switch rules by a command, as CockroachDB does.

**Which rules a new ledger starts with.** Our first plan was "those of the program". But a replica with an empty disk may replay the log from its start under a newer
program than the one that wrote it. So each batch names its proposer's version, and an empty ledger takes that of the first.

**When others may be sent a new format.** If a nation wrote new formats as soon as it had finished, every partner would have to upgrade first. So a format is read one version before it is written,
and a log's head names the oldest version that its writer still runs. That pauses a reader who is two behind, even through a relay.

**What to checksum.**

| | |
|---|---|
| every write | Two replicas in one state needn't have made the same writes: one that has restarted may save a record again. A false alarm costs a disk. |
| the whole store | A month of history is 1.7 GB, and must be read at one batch on every replica. |
| **the totals, the logs' hashes, and 256 records in turn** | The logs are hash chains already, and every grant goes into one. It needs no command and no snapshot. |

Only the last was built. Each checksum takes in the one before, so siblings need not compare the same minute in which a difference arose.
A replica gives way only to a majority that agrees, so one bug can't make all three give up their disks.

**A golden digest of what.** A digest of simulated seeds changes whenever the broker or the simulator does, and would teach people to record it again without thought.
So we keep the Raft logs themselves, under 200 KB, and only the ledger is replayed.

## Tried
Two real builds differed in a placement rule, a ledger record and a satellite's disk. Under load, three nations went through a half upgrade, a rollback, a finish, loans between
the two versions and a wiped replica. A third build, with the rule changed under the old number, was noticed and gave up its disk.

Of 1,361 orders 1,056 ran. The rest ended `no_record`: the trial restarts every satellite at once, on a clock at 300 times real speed, where a second of doubt is five minutes.

Our first try at that new rule patched a function that placement doesn't call, and both tests rightly failed.

## Left
- Rolling a station or satellite back after a change of its format loses its disk. So they go last.
- The layout of the Raft log has no migration yet, since it has never needed one.
- `finish` asks the siblings and then proposes. A replica that is rolled back in between stops at that command, until it has the new program again.
