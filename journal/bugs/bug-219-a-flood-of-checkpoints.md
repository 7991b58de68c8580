# Bug 219: a liar's flood of checkpoints slowed a partner's orders

## How it showed
The review of [bug 154](bug-154-a-thiefs-word-outlives-its-fork.md) left it unmeasured. With real processes on two shared cores, a liar sent nothing but checkpoints of both its logs. The victim's orders took 30 ms in place of 1.6.
Each checkpoint cost more than the last: it took a thousand a second of each log at first, and some fifty after a minute.

## Cause
Skipping to a checkpoint deletes ranges of the store, which is slow to read while many such deletions are fresh. Checkpoints of authority were paced only by their few bytes, and those of claims not at all.

## Fix
A follower takes eight from one nation, and then one in 10 s (`skipEvery` in `feed/room.go`). Meanwhile that nation's streams of the log are ended, with an incident.
The count is by the nation that brings them, so a relay that has hoarded an owner's checkpoints shuts out only itself.

## Tests
`TestAFloodOfCheckpointsIsReadSlowly` fails without it. In the same case with real processes, orders then took 2 to 5 ms.

## Cost
None for an honest partner, whose reader needs one checkpoint after a week away.

## Review
The test fails without the fix. But a liar could have an honest relay blamed: that passed on the checkpoints that it took, and its reader reported it for them.
Only the owner's own stream now makes an incident, and a relay's is just ended (`TestARelayIsNotBlamedForItsOwnersCheckpoints`).
By reading, only a checkpoint past the end of our copy counts. Those that come with heartbeats, the entries of a snapshot and a sibling's copy are not held up.
A second reviewer read that change and found no way round it. The limit is the same, so a relay that floods with hoarded checkpoints is still held to it, but is no longer named.
