# Breaking the keepers

A model that wrote none of it read what had changed since 5fe0ea4c in the keepers' set, the segments that go to stations as patches, and the log that keepers hold. It staged the weak spots that it saw, and then ran loads.
All runs had three cores of a machine whose load was 100 to 190, so they judge safety. **No delay was judged.**

## The promises
| part | what is promised |
|---|---|
| the set | A saved order survives while most replicas or most keepers keep their data (the brief; guarantee 1). A new life has all that was confirmed, whatever keepers there have been. A cancelled order never runs. A revoked token reads nothing (9). No two orders overlap |
| patches | An order ends executed or expired, truly, and runs once at most. Sealing waits for nobody (8). Stations of wire 13 still work |
| the log | A keeper's base and log give the replica's ledger. Nothing waits for them. A halted nation sends neither |
| deeds, feeds, elections | Transfers are whole, and quotas never exceed capacity. Partners' orders show within ten seconds |

## What broke
[Five bugs](bugs/bug-1330-keepers-and-their-log.md), all fixed. Reading found four, and a load the last. Only the first could lose a confirmed order, and it takes ten stations or more and many faults.

| bug | |
|---|---|
| 1330 | With no set, nine empty stations counted as all there are. Shown in virtual time only |
| 1331 | The log and base filled a keeper's disk, which stopped the orders |
| 1332 | An empty ledger replaced the keepers' base before it halted |
| 1333, 1334 | A verification reported damage, or another ledger, where a keeper was only not level |

## What held
The first three scripts are in `bench/bugs/lib`. Each keeps what its desks were answered, and compares that with the end.

| run | faults | result |
|---|---|---|
| `swaps_fuzz.py`, seeds 1, 2 and 3; seed 2 after an upgrade from 39a8fefa, with its stations | Two keepers that the charter lacks. Six changes of the set, each beside a keeper's death, pause or empty or old disk, or a leader's death or pause. Then orders and a revocation that only the keepers get, the loss of all replicas, and a new life that hears the stale spares first | No answer of 3,227, 4,138 and 3,910 was lost, from the charter once and from old disks twice. The revoked token read nothing. Every verification after a fault agreed. Seed 3 showed bug 1334, and held after the fix with 5,146 answers |
| `keepers_fuzz.py`, seed 1330 | 20 steps, with stations added, moved and removed. Then the nation is founded again | 4,105 answers kept |
| `bookings_fuzz.py`, seed 1 | One nation, one satellite and some stations upgraded from 39a8fefa, and the rest not. 30 faults of stations and leaders | Of 816 grants 492 ran, 221 were cancelled and 103 were still on board. None expired, ran twice, or ran though cancelled |
| `bench/promises`, seed 1330, at 5da2d071: `leaders`, `kill-all`, `chaos-of-three`, `mid-loan`, `deaf-leaders`, `last-second` | 187 | All checks held, over 79,083 requests and 23,564 saved orders. The machine stalled for 23 to 76% of four runs. `kill-all` ended 688 orders `missed` and 647 `no_record`, which was not compared with 39a8fefa |

## Wrong guesses
- That the log alone fills a keeper. It was a seventh of the copy's size, since a second's entries compress well. The base does.
- That an empty ledger always beats its own halt to the keepers. It does only if they are silent as it starts.
- That a station's holding could match a segment that has changed. A lane's revision only rises, and a restart raises all.
- That a true deed could fail its later check as hearsay after a change of key. A mandate's keys are never taken away.
- The first fix of bug 1331 measured the station's data folder, and its script failed: the copies were on a mount of their own.

## Seen in reading, and not staged
- A recovery from the charter begins with the first nine stations that are in service. Say most of those have been down since before the first change of the set, and the others were removed while down too. If only the stale ones then return, they make a quorum. It is the old limit of removing a station that is down.
- While ended orders are being sent again, which can take a day, a set that removals have shrunk doesn't grow back.

## Not tried
- After swaps: a restore from a backup or a folder, and a second site on real processes.
- For the log: a change of key, a snapshot, thin links and large entries on real processes, and a full disk at a replica. Tests in virtual time have all but the snapshot.
- Orders for a place with mixed releases, and so targets that are sealed in blocks.
- The ten seconds with each follower frozen in turn. Hearsay, the floor's groups, the lazier feeds and elections were read, and ran in the scenarios above, but nothing was aimed at them. The home half and parallel searches only ran there.
