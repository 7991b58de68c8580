# On separate machines

On one machine a killed process keeps its page cache, a cut is our own proxy's doing, and all clocks agree. So we ran an
Accord on 15 virtual machines and broke those instead.

## The setting

Three nations had three machines each. Three more ran 20 stations each, two ran 120 satellites each, and one ran
`boreal drill`. Every station and satellite was a process. A machine had 2 cores and 8 GiB; the drill's had 4 cores. A
power cut dropped every unsynced write to the disk that held state and logs. There was no delay between nations, and an
fsync took under a millisecond, so the waits are no measure of speed.

The load was `crisis` without its faults, its seven nations folded into three: about 620 orders a wall second for four
minutes, at 60 times real speed. In runs 1 to 3 the folding made some ids collide. Those orders were rightly rejected.

The machines were installed by `docs/deploy.md`. They didn't boot with systemd. A script stood in for `systemctl`: it ran
each unit's own command as its user, restarted it after a second, and added `--clock` for the drills. So the units'
sandbox settings are untried. `systemd-analyze verify` (version 252) finds nothing in them.

## The runs

Each has its own seed, and the program as it then was. Faults were told to the auditor with the times at which they were
injected and undone.

| run | faults | orders | granted | ran | violations |
|---|---|---|---|---|---|
| 1 | power cuts: two leaders, a follower, each whole nation, all stations, each half of the fleet | 126,313 | 38,326 | 88.6% | 0 |
| 2 | a nation cut off; a link cut one way; each replica isolated, one way or both; all three apart; a power cut inside a partition; stations cut from the fleet | 129,453 | 41,553 | 100% | 0 |
| 3 | full disks, also a whole nation's; disks at 20 operations a second; wall clocks off by an hour on replicas, stations and satellites; a power cut on slow disks | 131,253 | 42,029 | 84.7% | 0 |
| 4 | two rolling restarts; a replica's machine destroyed and replaced; 120 satellites and 20 stations wiped; a nation restored from a backup | 147,190 | 51,516 | 96.4% | 0 |
| 5 | a nation cut off and revoked while it, and then the fleet, lose power; 1% packet loss; a power cut with one disk wiped and another replica isolated; power cuts on full disks and while starting | 147,696 | 55,778 | 93.9% | 0 |
| 6 | power cuts on each whole nation, and then on all 14 machines; a nation cut off one way; a backup | 148,156 | 57,911 | 88.3% | 0 |

Every valid order was answered, but for 32,433 sent to the restored nation in run 4, which had halted as it should.

- After a power cut, a whole nation was ready 0.3 to 1.6 s after it was started.
- In a rolling restart a replica was ready again within 0.4 s. The empty machine was ready 0.4 s after it started, from
  a snapshot at entry 11,359.
- A one-way cut inside a nation stopped its answers for at most 1.5 s.
- A replica that restarted while a sibling was out of reach stopped its nation until that healed, 9 and 11 s. That is the
  price named in [disks-that-forget.md](disks-that-forget.md).
- Nearly all grants that didn't run ended as `no_record`. A restarted satellite runs nothing until its next contacts. In
  run 3 another 702 were `missed`, nearly all while 120 satellites shared 100 disk operations a second.
- Run 6's backup was taken under load, in 0.1 s, and restored after the run. It held all 4,488 orders that the nation had
  answered by then, with their serials. In run 4 the 7,485 answers given between backup and loss were not in any backup.

## What we found

- **A power cut took a station's whole log.** Its lines came with no change of state, so nothing ever synced them. Run 1
  lost 150 s of every station's log, which showed as 4 missed cutoffs. Now the next save syncs them. In run 5 the logs
  reached the moment of the cut.
- **The deal had no version.** We audited run 2 with an older program, and got 956 violations, all on relays. Their
  blocks had been shortened in between, and the charter's fingerprint was the same. The record is clean under the program
  that ran. But two nations on those two programs would have granted the same seconds. A test now ties the deal to the
  charter's version.
- **The wire had no version.** Each process now states one in its certificate. An old and a new program met by accident
  before run 1, and the new one logged why it turned the other away.
- **A replica that started on a full disk spun**, and logged 360 lines a second, while Pebble retried a flush of the
  mirror. It now tries twice a second.
- **The auditor could be told of faults only by editing the record**, in nanoseconds since the start, and had no word for
  a slow disk or a cut inside a nation. `--faults` takes wall times, and refuses what it doesn't understand.
- **The guide had gaps.** The restore step named a file that its user couldn't read, in a folder that a new machine
  lacked. It didn't say how to install a station.

One run, before run 2, was void by our own mistake. We founded the Accord again under the same charter, machine by
machine, and the empty replicas copied the old ledger from siblings that were still up. It was played again with the same
seed and faults. In it, two replicas also stayed apart for 80 s after a cut was healed. The machines' own network
reported that link as silent, and it didn't recur.

## Again, under systemd

Later we followed the guide on five machines of 2 cores, with the real units. Systemd 252 ran as the first process of new
process, mount and control group namespaces, with its journal and empty targets. After a power cut we started only systemd,
and it started the units. Aldmark had three machines. The other two held a partner of one replica each, 6 stations and 12
satellites. The clock ran at real speed. A desk sent 200 orders a second and noted every answer. Afterwards it asked each
replica for each order, and compared the serial and the window.

| step, at `ce58659` | ready again, s | longest wait of an order, s |
|---|---|---|
| a rolling restart, each replica | 0.5 to 0.8 | under 0.12 |
| a power cut of the leader | 1.1 | 0.34 |
| power cuts of all three within two seconds, and of the stations | 1.0 to 1.2 | 4.1, most of it with the power off |
| the leader's machine destroyed, and an empty one installed | 1.1 | 0.49 |
| one replica stopped, another restarted and vouched for | | 4.0 |

- All 78,331 orders were answered, and every replica had them all as answered. No second was granted twice.
- A backup under load took 0.3 s. Restored, it held all 77,665 orders answered before it, and the nation halted, as the
  guide says. A backup of the idle nation held all 78,331, and that nation went on granting.
- Putting the newer disks back ended the halt. We then upgraded to `544cd36`, which writes zeros ahead of the Raft log, and
  cut the power of all three for 100 s. All 111,626 answers held. Another 216 orders got none within the desk's two minutes.

The units ran as they were. We then took away what they don't need, which moved `systemd-analyze security` from 7.7 to 2.3
for a replica. All the steps above ran with the narrower units.

**The wire's version had not risen** when receipts began to echo their commands. We saw what an old receipt does in the
month's benchmark: the ledger halts. It is now 2, and in the upgrade each side logged why it turned the other away.

This run had no auditor, and was too short for any order to reach its window.

## Again, with the paved log

Since run 6 the Raft log had got zeros ahead of it, and the manifest checks, mirrors, satellites' time and lending had
changed. So we repeated the audited runs, in the first setting, with 4 cores for each machine of satellites. The clock ran
at 48 times real speed: five minutes, at about 500 orders a wall second.

| run | program | seed | orders | granted | ran | violations |
|---|---|---|---|---|---|---|
| 7 | `840ccda` | 701 | 147,253 | 55,770 | 93.3% | 0 |
| 8 | `a812e65` | 802 | 147,270 | 54,882 | 78.7% | **489** |
| 9 | `54fa4de` with the fix `e674055` | 802 | 147,270 | 55,638 | 79.1% | 0 |

Run 7 cut the power of two leaders, a follower, each whole nation, half the fleet, and all stations and satellites. One
nation lost power while it was cut off. A link between nations was cut one way, and a follower's machine was replaced.

Runs 8 and 9 had the same faults:
- A leader lost power. Another was isolated and then lost power. A third was isolated one way.
- A nation was cut off and revoked, while it, and then all stations and satellites, lost power.
- A nation lost power on slow disks, and again while starting. Later all 14 machines lost it within three seconds.
- A leader's machine was replaced by an empty one, which lost power as it started. Then its whole nation did.
- 120 satellites and 20 stations lost power, and came back with their state wiped and their logs kept.

**A power cut and a wipe together took the end of a satellite's log.** All 489 violations were of `endings_are_true`. The
ten that the report lists were on wiped satellites, whose logs lacked an ending that they had reported. The log was synced
once in 16 commits, and until then the only safe copy of its lines was in the state. Of the 120 logs, 32 lacked a whole
boot, some 70 s. Run 4's wipe had not shown this. No answer was shown to be wrong, but such a gap could hide a second run.
A commit now syncs its lines before the satellite reports
(`TestCommittedLinesOutliveAPowerCutThatAlsoTakesTheState`). In run 9 every log had every boot.

That costs a satellite one more fsync a commit. One pair of short `calm` drills on a busy machine showed no harm, and
can't rule out a small one.

- Every order was answered. The longest wait was 8.2 s, in a run that had every machine's power off for 6 s.
- After a power cut, a whole nation was ready 0.4 to 2.1 s after it was started.
- The empty machine was ready in 0.8 s. When it lost power as it started, it took 0.9 s in run 8 and 4.4 s in run 9.
- A fifth of the grants that were due in runs 8 and 9 didn't run, mostly as `no_record`. The fleet restarted two or three times.
- Run 8 missed 7 of 3,487 cutoffs, [perhaps only in the logs](missed-cutoffs.md). Runs 7 and 9 missed none.
- While nations were down, up to 7,183 orders of a run queued in the drill, so the load was not an open loop then.

## Again, after the storage fixes

Runs 10 and 11 had 13 machines of 2 cores: nine replicas, 30 stations on one, 120 satellites on two, and the drill. The load was a crisis of
about 450 orders a wall second for five minutes. The processes were started by a script, and not by systemd.

| run | program | seed | orders | granted | ran | missed cutoffs | violations |
|---|---|---|---|---|---|---|---|
| 10 | `0548275` | 1001 | 135,532 | 39,761 | 85.5% | 0 of 1,737 | 0 |
| 11 | `e153c8a` | 1102 | 136,525 | 39,550 | 86.5% | 0 of 1,748 | 0 |

Both had the same faults. A replica lost power, and later again while it was isolated. A whole nation lost it twice, and another while it was
cut off from its partners' replicas. Half the fleet, and then all the stations, lost power and came back wiped. A replica's machine was destroyed and replaced by
an empty one. At the end all twelve lost power within about two seconds. Every order was answered, the slowest in 7.2 s, and nearly all grants that didn't run ended
as `no_record`.

## What is weak

- A restored nation halts for good, unless it was idle. It also answered 17 orders before a partner told it.
- A disk that fills can stop a replica with a panic from the mirror rather than with an error. It restarts either way.
- The auditor gives a nation no deadline while overlapping faults have struck two of its replicas, so the times above
  were read from the record by hand. On an Accord that it didn't start, it doesn't check a revocation's majority.
- It dates log lines by their machine's wall clock. For run 3 we took the hour's error out of them first.
- Only a replica's machine was really replaced. Stations and satellites had their disks emptied, and kept their logs.
