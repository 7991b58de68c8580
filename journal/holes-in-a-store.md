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

We built the third (`internal/store/disk/tally.go`), for the ledger and the mirror. A start reads sixteen keys. A ledger
with a hole is set aside like any corrupt disk, and a mirror is fetched again. Raft's log already checked its own indexes.

The published speeds were measured just before this change. It adds one read and two writes to each batch of orders.

## What the tally does not see
The next check swept the manifest with cuts and flipped bits. Some left no write missing, yet made a later compaction
panic ("invariant violation"), in a goroutine of Pebble's, at every start. A replica now keeps its last panic in a file, and
drops its mirror if Pebble was the cause. That costs one crash. We can't tell from the panic which store it was, so the same
damage in a ledger still needs an operator to empty the disk. We did not find out why Pebble accepts such a manifest.
