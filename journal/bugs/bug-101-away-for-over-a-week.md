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
and the case with a checkpoint in `TestAMirrorIsFilledOnlyOnceItHasAllThatItsNationSaw`.
`TestANationAwayForAMonthHearsAPartnerThroughAThirdNation` runs on separate processes.
Two tests of refilling now let twice as long pass, so that their copies are still trimmed.

## Cost
Not measured. Chunks have a new field. Once a log has been trimmed, each chunk and heartbeat has some 120 more bytes and a second signature, and more after a new key.
A reader checks that only if it is news, which is about once an hour. For an authority log that can be one more command.

A partner that withholds its checkpoints has its logs kept twice as long. The mirror's room counts that. The ledger's does not, so such a partner can take up to twice that room.

## Review
We found no way to make a reader skip more than the owner would, to have an honest relay blamed, or to make a copy keep a checkpoint of another history. Two heads of the largest size fit a chunk's message.
- **Mended:** the versions of the wire and the ledger had not risen, though an older replica would trim its ledger differently from its siblings. No test ran on real processes.
  The advice on disks left out the second week.
- **The two tests of refilling** are as strict. The time that passes serves only to trim the siblings' copies, and with one week they would no longer have reached the copying that they test.
- **The doubled room stays.** Counting the second week would keep a partner whose room is full unread for a week longer, since its checkpoints are refused with its chunks.
  For that reason a full room in the mirror can now take up to a week longer to get back what its log takes.
