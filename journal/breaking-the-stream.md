# Breaking streamed rounds, dead stations and an order's timing

A model that wrote none of them tested [streamed rounds](streamed-rounds.md), the fixes for [dead stations](dead-stations.md), and [an order's timing](an-orders-time.md).
It had three shared cores and disks in memory, so the runs judge answers and not speed. It found [two faults](bugs/bug-1230-a-reading-of-the-copy.md), and fixed both.

## The promises

| promise | from | result |
|---|---|---|
| An answered order survives the loss of all replicas' disks and a minority of the stations | the brief; recovery | held |
| No answer, read, watch or partner tells of a change before most stations have it | architecture; the API | held |
| A failed minority of stations stops nothing, and the nation goes on by itself once a majority is back | architecture; recovery | held |
| A new life begins beside an old site, halts that, and has all that it confirmed | recovery; the runbook | **bug 1231**: it never began |
| Stations and replicas are upgraded in either order | the changelog | held |
| A revoked secret neither writes nor reads the ledger, on any disks | guarantee 9 | **bug 1230**: it read |
| A nation whose stations are dead has a way out, and keeps what its disks or its folder had | the runbook | held |
| A trace has no target, only administrators take profiles, and no timing shows what is unconfirmed | timing | held |

## What was run

**`bench/bugs/lib/stream_fuzz.py`.** Three to five stations are 20 to 600 ms away, behind relays. Nine desks order and cancel, and some of their orders want exact seconds. Each replica has a reader and a watch, and a partner lists the claims.
Ten times, a minority or a majority of the stations is killed, paused, emptied, rolled back, cut off one way, or given a full, failing or slow disk. The leader is often killed or paused just then.
At last the replicas' disks go, with what is in flight, the nearest minority of the stations and the partners' copies. The new life must have all that anyone was told.

Four runs held, with 2,186 answers, 9,588 events of watches and 20 spells without a majority. In one, 39a8fefa founded the Accord, and its stations and replicas were upgraded at different times.

**`bench/bugs/lib/dead_stations_fuzz.py`.** A revocation, a blackout and an order are confirmed while a minority of the stations is down, and then the others die. The replicas come back on the same, old or empty disks, a backup or a folder.
The operator follows the runbook, and all replicas restart between any two steps by chance. There are two or three nations, one or three replicas, and two to four stations.

Of 18 runs on old disks, backups and folders, 17 held. In the other a partner proposed the motion just as the only replica restarted, and the script didn't try again, as it now does.

**The outside check.** `last-second`, `new-life` and `restored-life` held all 81 checks over 36,500 requests. The cores were starved for over half of each, so expiries and delays were hardly judged.

**Single trials.**

| trial | result |
|---|---|
| An old site takes 60 orders a second while a new one reads its far stations | bug 1231 |
| Disks from the middle of a halt are put back, with the stations down | bug 1230 |
| Disks that had asked for life 2 are put back after it has granted orders, with and without an accepted loss | They begin life 2 again, halt, and show its orders. They grant nothing |
| An order with a target, a note and a label, and odd trace headers, with a collector | The traces have ids, phases and the nation's name. The heap, goroutine, CPU and trace profiles have neither the note nor the token |
| A reader's and a partner's token ask for a profile | 403 and 401 |
| An order is sent while all stations are paused | 503 with no timing. Its timing and an unknown id's both get 503 at every replica, until the stations are back |

**In virtual time,** with the rig of `node/offsite`, and not kept. Sixty seeds of twelve faults with pieces in flight (kills, empty disks, pauses, wire 13, new distances, new leaders) stalled nothing for 6 s, and any two stations had every order.
With stations 20, 90 and 600 ms away, the nearest was killed 15 s after the farthest had been emptied:

| orders a second | the farthest was behind by | the worst wait afterwards |
|---|---|---|
| 100 or 300 | 0.5 s | 604 ms |
| 1,000 | 2.3 s | 604 ms |
| 2,000 | 22 s, and still being refilled | 1.6 s |

So a backlog's third of a link of 600 ms is about 1,000 orders a second. Above that an emptied station catches up only once it is needed.

## Wrong guesses

- That a shared piece could end a refill too soon, or that a batch of requests could outgrow a record for good. Reading showed that neither can.
- That a removal's `spared` could be read before the roster that explains it. A piece's roster is taken first.
- That replicas of both releases could serve together. A new one exits while a majority is old, so the first mixed run only waited. It now upgrades them together, half way.

## Not tried

- The two fixes on real processes, since no cores were free by then. Their tests in virtual time fail without them. Bug 1231's script is a tidied form of the trial that showed it, and has not run.
- The same or empty disks in `dead_stations_fuzz.py`, which none of the 18 seeds drew. The seed now names the disks, and that form has not run. Nor did dead stations come back, or disks of 39a8fefa.
- A planted fault, to show that `stream_fuzz.py` would notice one.
- Loss of power at a station with pieces in flight. A kill keeps what the kernel has, so only failing and slow flushes stood in for it.
- Pleas and countersignatures were judged only by the outside check, and not while stations were held off.
- The bound on timings' memory was read, and not measured.
- A follower takes a sibling's word that the copy has been read again, with no barrier. For as long as it lags, an administrator's revocation may be missing there. No run showed that.
