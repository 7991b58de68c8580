# Bug 101: away for over a week, a nation hears nothing through a relay

## How it showed
While fixing [bug 18](bug-18-thin-links-and-long-absences.md), by making the absence in its test eight days long.
A replica with an empty mirror and no sibling to copy is as far behind as can be, so it had the same fault once the Accord was a week old.

## Cause
Logs are kept for the horizon and four days. A reader who is further behind starts at a checkpoint, which only the log's owner can sign.

## Fix
The owner sends its present checkpoint with its chunks and heartbeats (`chain/checkpoint.go`). A copy keeps the newest, and a relay serves it to a reader whom its copy no longer reaches.
- **A relay can make a reader skip only what the owner would.** The checkpoint is the same head that the owner gives such a reader.
- **A copy takes a checkpoint** if the owner signed it, it matches the copy's hash there, and it bears the owner's voice. It must be later than the one that is kept, unless that lacks the voice.
  It is saved like entries, so for authority through Raft.
- **A copy doesn't trim past its checkpoint** until those entries are twice as old as logs are kept. So it doesn't matter who trims first, and the owner may be silent for a week.
  After that the relay refuses as before, but has nothing that is still in force.
- **A sibling is still refused,** and so copies the whole mirror, with its history.

## Tests
`TestANationAwayForOverAWeekGetsOrdersThroughAThirdNation`, `TestANationAwayForAMonthStartsAtCheckpointsFromARelay`, those in `chain/checkpoint_test.go`,
and the case with a checkpoint in `TestAMirrorIsFilledOnlyOnceItHasAllThatItsNationSaw`. None runs on separate processes.
Two tests of refilling now let twice as long pass, so that their copies are still trimmed.

## Cost
Not measured. Chunks have a new field. Once a log has been trimmed, each chunk and heartbeat has some 120 more bytes and a second signature, and more after a new key.
A reader checks that only if it is news, which is about once an hour. For an authority log that can be one more command.

A partner that withholds its checkpoints has its logs kept twice as long. The mirror's room counts that. The ledger's does not, so such a partner can take up to twice that room.
