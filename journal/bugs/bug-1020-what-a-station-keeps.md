# Bugs 1020 to 1023: what a station keeps, and a start after `add-station`

A model that tested the fix of [bug 988](bug-988-a-full-keeper-drops-young-pieces.md) found them, each in 2 runs of 2 or more. Their scripts are in `bench/bugs`.
Those of 1020 and 1022 stand in for a station's long life with files that repeat its own pieces, and have chosen dates.

**1020.** A station that filled a file a month, and had 400 MiB free, refused every piece: "nothing is old enough to be dropped". Its oldest file was 15 months old, and ledger 43 went on.
`youngFiles` (`spool/spool.go`) counted every gap between files as two days at most. It now doubts only one, and the script holds.
The time since the newest file counts only as far as the process has seen it pass, so `WAIT=1` still shows a refusal.

**1021.** The stations' disks are replaced one at a time, and the replicas' are lost later. An order that ended 12 days before, under a retention of 30, then gets 409 `unknown`, and no keeper is `unread`.
A station with an empty disk is sent only the log of changes, which holds a week (`ledger/tick.go`), and then counts as whole. The script also replaces the disks of the two partners' keepers, whose rings would have turned at the reference load.

**1022.** One of a station's files was finished while its clock was a year ahead, and it was down for three days after that. It drops 9 of its 24 files, none of them over 15 days old.
The fix of 1020 caused this: `youngFiles` doubts the newest long gap, and takes the leap for true.

**1023.** After `roster add-station` with a key that is not in `keys/added`, `boreal up` refuses to start its folder until that key is put there. Ledger 43 starts.
The fix of bug 956 caused this: `followRosters` (`launch/rosters.go`) saves the roster, and fails on an error that a running launcher only logs.

## Fixes

| bug | fix | test |
|---|---|---|
| 1020 | Above. | `TestOnlyOldRecordsMakeRoom`, `TestASpoolThatHasWaitedLongEnoughDropsWhatItHeld` |
| 1021 | Before a leader sends to a station that lacks more than the log holds, it has the ledger copy all its orders again. The station counts before that is over, which takes about four hours at the reference load, by calculation. | `TestAnEmptiedStationGetsOrdersThatTheLogOfChangesHasDropped` |
| 1022 | A file that is dated after its successor takes that one's date, and the longest gap is the one in doubt. | `TestOnlyOldRecordsMakeRoom` |
| 1023 | A station whose key is missing stays down, and the rest start. | `TestAnAccordResumesWithARosterThatWasNotSaved` |

Each failed without its fix, and the scripts hold. The test of 1021 first passed without it, since the leader still had the old piece in its cache.
