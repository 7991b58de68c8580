# Choosing keepers

**The problem.** Nothing was confirmed before a majority of a nation's first nine stations had it, and a dead one could only be removed for good.
In service that majority is 160 ms away, which was three quarters of a grant's wait. `world` darkens a fifth of the stations, and [broke promises](the-worldwide-accord.md#dark-stations-now-that-answers-wait-for-them) whenever a nation lost half of its own.
A model designed and built this. [keepers.md](../docs/recovery.md#keepers) says what it does.

## Where the set lives

A recovery may have only the charter. These were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| In the roster | Every process would have it. But a roster has room for 900 changes, each makes the whole Accord shake hands, and wire 13 refuses a new kind of change and all after it. It also travels faster than the writes that it is about, which is `IN_ROSTER` in `removals.pml`. |
| At a majority of all stations, as a fixed register | A swap and a recovery would need that majority, which is what a dark nation lacks. |
| In each signed head | A seal would have to carry it on, and a ledger may not yet know the key that signed it. |
| **In the ledger, and in every piece of the copy** | The reading already has every key, and commits each piece before it counts the station. It adds one rule to the copy, and some 20 bytes to a piece. |

Package `keeperset` knows nothing of the copy, so the log can use it as it is. `offsite` got a steward, and its counts now ask the set.

## The rules

`spec/keepers.pml` was written first. It has four stations and three groups. A later site is a rollback, a thaw or a new life, from any prefix of the log, and the earlier one runs on.

| rule | the planted mistake |
|---|---|
| A change is joint first, and needs both majorities. | `NO_JOINT`, `OLD_ONLY`, `NEW_ONLY`, `SPARES_COUNT` |
| The old keepers go only once the joint set is safe. | `HASTY_END` |
| A joint set never goes back. We had meant to allow that, for new keepers that die meanwhile. But a copy of the leader may already have ended the change. | `ABORT` |
| A life goes by the newest set that it reads, and by all groups of two of one rank. | `KEEPS_OWN_SET` |
| "All are heard, so there is no more to learn" needs the spares too. | `ALL_KEEPERS` |

It holds in every state with two sites and five entries (15.9 million), with emptied disks and three entries (4.5 million), and with three sites and two entries (8.5 million). The first model remembered each leader's answers, and did not finish.
`offsite/steward_test.go` plays the same cases on real keepers.

**Removals are not in that model.** A removed keeper counts as dead, until the administrator's request also drops it from the set. If to hear of the roster were enough, an old ledger could take the one lagging member of its old set for a majority.
A drop keeps the set's rank, since old disks drop too. The copy's earlier limits on removing dead stations stand.

## A keeper with no antenna

It is a station, run by the same program, and so has rosters, detours, a steered clock and the lab's faults already. A role of its own would have needed each of those again. Only its own leader calls it.
Wire 13 refuses a roster with no antennas, so the roster lists one antenna at an impossible site (`roster.KeeperSite`). To wait until every partner and satellite is upgraded was the other way.

## The default

Three would be quickest, but two stations that fail together would then stop a nation that had borne four. All nine gain nothing. Five bear two at once, and any number in turn.
With two keepers that have no antenna, three are enough, since those two are a majority by themselves.

## What it gains

`crisis --seed 9611 --ends 2100 --score 900,2100`, at `c9214efc` and `028bbf0e`, so without the keepers' log. "Five" is the default, and "two" is `--keepers 2`, 15 ms away.

With `--in-service`, one run each, in this order, on 11 cores of a busy machine, with disks in memory. Every promise held.

| ms: p50, p99 | before | five | two |
|---|---|---|---|
| the limit of a grant on held quota | 164, 234 | 94, 94 | 19, 19 |
| such a grant | 214, 378 | 130, 271 | 57, 202 |
| of that, the typical wait for the keepers | 171 | 100 | 25 |
| one that waited for a loan | 795, 1,177 | 486, 790 | 263, 460 |
| a refusal | 218, 883 | 132, 469 | 56, 192 |
| cores | 7.05 | 6.46 | 6.05 |
| an order's ms in replicas; in stations | 11.8; 3.6 | 11.5; 2.8 | 11.1; 2.5 |

With two, a grant is three times its limit. The limit has the commit and the keepers side by side, and they come in turn: 29 and 25 ms.

We also ran the commits in turn on a quiet machine of 32 cores, three times each, with real fsync. **That was badly planned:** four drills ran at once, to save time, and shared one disk. The earlier commit filled that disk, so its waits say only that.
The machine waited 98 to 242 processor seconds for its host in each run. All 24 drills held every promise. Cells are ranges, and "before" has six runs.

| four at once on one disk | before | five | two |
|---|---|---|---|
| no distances: held quota, p50 | 49 to 409 | 20 to 32 | 19 to 30 |
| an order's ms in stations | 2.8 to 3.1 | 2.4 to 2.6 | 2.2 to 2.3 |
| an order's ms in replicas | 8.0 to 8.5 | 9.0 to 9.3 | 9.0 to 9.2 |
| in service: held quota, p50 | 321 to 706 | 161 to 185 | 83 to 110 |
| thousands of keepers' flushes, no distances | 32 to 56 | 48 to 55 | 36 to 41 |

A full disk makes batches larger, so the earlier commit's flushes and replicas' time are too low to compare.
So we counted again with no distances and disks in memory, one run each on 11 cores. Other work filled those cores during the last two, so trust only the counts, which a patch to the spool made.

| | before | five | two |
|---|---|---|---|
| flushes of all holders | 107,000 | 52,000 | 37,000 |
| an order's ms in replicas; in stations | 8.2; 2.2 | 8.6; 1.7 | 8.8; 1.6 |
| cores | 4.9 | 4.4 | 4.7 |
| held quota: p50, p99 | 7, 33 | 13, 392 | 16, 147 |

**Flushes fall by a half and by two thirds, and stations' time by 15 to 30% in every set of runs. No saving in the replicas is shown,** though we had expected one. The whole Accord took 3 to 14% fewer cores where disks were in memory.

## `world`

Its faults are unchanged, and its header now gives each nation two keepers with no antenna. The third keeper is a station, so the darkness still kills some keepers, as `chaos` does.
We played `world-small --nations 8 --satellites 100 --stations 32 --per-hour 20000` once for each seed, on 11 cores:

| | two of four stations dark | promises | slowest 1% |
|---|---|---|---|
| `--ends 1800 --seed 1`, [before](the-worldwide-accord.md#dark-stations-now-that-answers-wait-for-them) | in one nation, for 18 s | 11 violations | 18 s |
| the same, now | likewise | held | 1.4 s |
| `--ends 1350 --seed 5` | in two nations, for 13 s. Both swapped a keeper | held | 0.8 s |

An idle keeper took 7 MiB of its own and 0.004 cores, so 36 nations need 0.5 GiB and 0.3 cores more. That size was not run.

The first run, on three cores, crashed every replica that restarted: the set's key had a prefix that another change had just taken. The lint for that now reads this package too.

## On real processes

`TestKeepersAreSwappedUnderLoadAndALifeFindsThemFromTheCharter` adds a keeper by roster, empties two keepers in turn, kills the leader while a set is joint, and then loses all replicas while every antenna is down.
It passed 20 times of 20, four at once on three cores.
By hand, we also upgraded one of two nations of `39a8fefa` under stations of wire 13, eleven each. It changed to five keepers, added one with no antenna, lost five stations in turn under load, and began a life from the charter with every order.

## What remains

- **A majority of the keepers is lost at once,** or the second within some 5 s of the first: 3 s to count as down, and up to 2 for the swap. That is two of three, or three of five. The nation confirms nothing until one is back, or they are removed for good, whatever its spares hold.
  To go on with the spares can't be safe, since those keepers may be serving a recovered site across the cut. The same goes for most of the new keepers during a joint set, which lasts a round trip.
  With two keepers that have no antenna, no loss of stations alone is such a case, unless one of the two is down already.
- A recovery finds no set if every station in its roster is emptied, no partner answers, and the keepers are ones that a later roster added. It then takes itself for a founding, as it did with added stations. Save the rosters in the charter's file.
- A life that accepts a loss may begin under an old set. If the newer keepers stay unreached throughout it, and the next recovery reaches only those, it misses that life's writes.
- The thief of the nation's key and a replica's can write a set into the copy, and so shrink a recovery's quorum to one of the nation's own stations, for as long as that piece is kept. The recovery still reads all that are within reach. The model has no thief.
- Nobody but the leader measures distance, so a change of leader between far replicas may change the keepers.
- The simulator has no keepers.

## Nine again, where five are no nearer

Five keepers bear two deaths at once, and nine bore four. Where all stations are as near, shrinking gains no time. So we built a rule that keeps the largest odd number up to nine,
unless five bring the majority a quarter and 10 ms nearer, and that grows again if that costs under 5 ms. It was to stay only if it did not slow the crisis at no distance.

`crisis --seed 9751 --ends 1800 --score 900,1800`, one run each, in this order, on 8 cores of a crowded machine, with disks in memory. Every promise held.

| | five | up to nine |
|---|---|---|
| own quota: p50, p99 in ms | 7.6, 82 | 16.4, 216 |
| borrowed: p50, p99 | 7.6, 141 | 21.4, 542 |
| an order's ms in replicas; in stations | 9.5; 2.4 | 9.0; 2.7 |
| cores | 5.6 | 5.6 |

**That doesn't settle it.** The processor time is the same, so the longer waits may be the machine's, and no quiet one was free. But nothing shows the condition met, and nine flush twice as often (above), which disks in memory hide.
So five stay, and the commit "Keep up to nine keepers unless five are clearly nearer" is reverted. [Timed with real disks](flushes-that-stop-a-process.md#at-no-distance), nine were slower again. A nation that wants nine has `boreal keepers choose`.
