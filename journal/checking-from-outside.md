# Checking the release from outside

Our auditor shares its authors with the system, and so their blind spots. So a reviewer who had only the requirements, the documents and the programs listed 29 promises, and wrote a load
generator, a link proxy and a judge for 27 of them. A second reviewer ran the same checks again after the last fix, with a new seed. That harness is not kept here, so that the next check starts afresh too.

| | builds | runs | orders sent | executed | faults | machines that lost power | planted violations caught |
|---|---|---|---|---|---|---|---|
| first | four, up to `1ccc8b8` | 63 | 796,759 | 379,449 | 2,203 | 78 | 37 of 37 |
| again | `1d65308` | 27 | 373,057 | 168,437 | 1,074 | 122 | 37 of 37 |

The faults were kills, pauses and cuts; empty, old, corrupt and full disks; wrong clocks; a second site run from a nation's copied disks and keys; a raid and a lying pilot;
and revocations, recoveries, gifts, amendments and upgrades. Power was cut on six separate machines. **Neither reviewer found a broken promise.**

## What failed all the same
Thirteen of the first 63 runs failed as first judged, and two of the 27. Every verdict was kept.

- **Two gaps in the documents.** A mirror that keeps failing is tried only every 30 s. And an order on a liar's loan more often ends `missed` than with a reason about quota, which sent an operator to the stations.
- **Twelve faults of the harness or its checks.** A [third reviewer](reviewing-the-release.md) read each correction, and had three narrowed.
- **An order on storage that a liar had lent expired,** and the judge's excuse didn't cover it. The guarantees allow that. The check was left as it was.
- **The first repeat of the power cuts failed.** The harness deleted the file with which it had filled a disk, but didn't sync, and a power cut seems to have brought it back for good. With that replica dead,
  the next cut stopped three nations, which is a [known limit](disks-that-forget.md). They gave no final lists, so that run can't show that their orders survived. With a sync after the deletion, the same seed held.
  Another reviewer found that replacement as strict. Two things in the failed run stay unexplained: one deed that no surviving list accounts for, and a second disk that filled four minutes after its fault.
  To see whether we fill disks ourselves, we ran a crisis with three nations down. A replica grew to 15 MiB in five minutes.

## What it didn't try
Forged messages and lying stations; thin or lossy links; the cutoff, the rate of asks and fairness under overload; watches, campaigns, STAPI and the console; real speed;
absences of over a week; power cuts during an upgrade or a recovery; and a disk that stays full through power cuts and is then freed. In runs with many faults, the judge checks safety far more than progress.

The last [sweep of seeds](sweeping-seeds.md) found a way for replicas to differ that none of these runs met. Rare faults need the simulator, and the simulator needs an outside check of its assumptions.
