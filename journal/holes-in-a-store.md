# A store can open with a hole in its past

## The problem
The second check from outside flipped one bit near the end of a mirror's Pebble manifest. The replica started, logged
nothing, and lacked 227 of a partner's 410 orders for good. Pebble takes a bad last record for a write that a crash cut
short. It dropped the newest table, and then replayed its write-ahead log, which held the feed's later cursor.

The same damage to the ledger healed, and the check passed it. That was luck. The lost record happened to be a compaction,
whose inputs were gone, so Pebble refused to open. Had it been a flush, the ledger would have lost orders while its
applied index said that it had them, and could have granted their seconds again. We had assumed that checksums made every
damaged store either fail or fall back to an earlier state.

## Options
1. **Distrust any table that the manifest doesn't list.** A crash during a compaction leaves such tables too.
2. **A key for each batch, checked for gaps at a start.** It needs trimming, and the check grows with the store.
3. **Two keys.** Each batch sets one to its number and adds one to the other, with a merge. If a batch is missing from the
   middle, the sum falls short of the number.

We built the third (`internal/platform/store/disk/tally.go`), for the ledger and the mirror. A start reads sixteen keys. A ledger
with a hole is set aside like any corrupt disk, and a mirror is fetched again. Raft's log already checked its own indexes.

The published speeds were measured just before this change. It adds one read and two writes to each batch of orders.

## What the tally does not see
The next check swept the manifest with cuts and flipped bits. Dropping a mirror manifest's last record gave 12 panics in 28
tries ("invariant violation"), in a goroutine of Pebble's, at every start. We first guessed that a log was replayed twice,
and only taught the replica to drop its mirror after such a crash.

The guess was wrong. A manifest begins with a record that lists the tables, and leaves the last sequence number to the
second. With just the first, and nothing in its log, Pebble numbers writes from the beginning again. Every old key is then
"in the future", so the store looks empty, and the tally agrees: 0 of 0. As new writes raise the number, old keys come back
among them. Two with the same number make a compaction panic. The ledger escaped because a state with no applied index is
refused.

## Saying how long the manifest was
Each sync of a manifest now records its length, in the name of an empty file (`internal/platform/store/disk/manifest.go`). A start
refuses a manifest whose sound records end sooner, or that has only one. Every cut and a flipped bit in every byte of a
manifest are refused, and a torn tail past the synced length is not. We chose this over a tally for Raft's log because it
costs the orders nothing: one more sync of a folder for each flush or compaction. The tally stays, for holes in a write-ahead log.

We ran the check's two sweeps again, once each, with their seeds. In 217 dropped last records and 289 mixed damages of manifests
and logs, no replica panicked, lacked an order or was blamed, and no sound disk was called damaged.

## Crashes that we have not thought of
A panic doesn't say which store caused it. So after any crash in Pebble, or over a damaged record, the next start drops the
mirror, and asks the siblings whether a majority is serving without it. If so, the ledger is set aside as well. If not, it is
read from end to end and kept unless that fails, so a bug that crashes every replica empties none. That reading checks
checksums and levels. We tried it on two keys with one number, and it did not see them, until it also compared tables (bug 33).

## Healing in one start
An outside check zeroed part of a ledger's table and started the replica by hand. It panicked while loading, and healed only at a second
start. Under systemd nobody would have noticed. Damage found while loading now sets the disk aside in the same start. For damage found
later, the process runs itself again in place. We weighed reading the whole store at each start, which is too slow for a month of history,
and reopening within the process, which needs every reader to survive a panic.

Reading that code showed something worse. `--vouch` outlived the disk that it was given for. If that disk proved damaged and was set aside,
the empty one counted as vouched for, and with a lagging sibling it went on without a saved order. The word now lapses with the disk
(`TestNobodyHasVouchedForTheDiskThatReplacesADamagedOne`).

A review found that this held for one start only. After a crash before catching up, the same `--vouch` counted again, and `--found` made the
empty disk a founder's, which hid that most disks were lost. Both are now ignored while a disk that was set aside lies in the folder. A mark
that is cleared on catching up would spare the operator moving that folder, but it is one more write to get right.
