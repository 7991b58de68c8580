# A copy elsewhere

**The problem.** If most replicas' disks were lost, or all rolled back during a cut, saved orders were gone, and the nation denied them and granted their seconds again.
We had written that no fix was possible, since a cut-off nation has nobody to ask. That was wrong: it has its own stations.

**What to copy.** These were weighed on paper. Only the last was built.

| option | verdict |
|---|---|
| The Raft log | It can be replayed only onto a snapshot, and only by the release that wrote it. Most of it is ticks and partners' logs. |
| Every write to the store | It needs a base too, and each tick writes the totals. |
| The records that nobody else holds | Chosen. Any stretch of it is of use by itself, onto any backup or none. Deeds are left out, since witnesses can name them. |

The ledger logs only serials and hours, and the leader reads the records as it sends them. So `Apply` makes one small entry for a batch, and encodes no order twice.
The log is a hash chain like the two public ones. So the head on a keeper's newest piece is the proof that a start needs, and we dropped the plan to put heads in heartbeats.

**Smaller choices.**
- *The key.* A recovery key that is kept offline was the plan. But the copy must be on by default, and a nation needs its own keys to start at all. So it is derived from the newest of those.
- *Every start checks,* and not only a cold one. Telling them apart would save a round trip within the nation, and add a rule.
- *Dead stations.* Waiting for most of them for ever would let a station's outage stop a sound nation's reads. We wait 2 s.
  We first thought that enough, since a grant needs a station. But a briefly silent one still counts for far windows, so a nation that was rolled back in the dark granted a saved order's seconds again.
  Next a start took and denied no order until it had heard one keeper or partner. But a partner lacks what was granted during a cut, and with the stations 4 s late a second was again granted twice.
  So it now takes a station's word, or a running sibling's. The price is that a cold start with every station down waits for one.
  One station was not enough either, since it may have been down for the lost orders. A start waits for half, which meets every majority. The status had counted half of an even number as enough, and now counts a majority.
  Orders that had reached no majority were [bug 284](bugs/bug-284-two-branches.md).
- *One replica of a partner,* with no failover. A second would be sent the whole week again.
- *Pieces are shared.* Made for each of eleven keepers apart, they would cost eleven reads of each order. They all end at the same positions, so one serves all that are level.
- *Keepers sync within 2 s,* and not before they answer. Their loss of power is independent of the loss of three replicas' disks, and an fsync for each piece would be some 150 a second on a machine that runs a whole Accord.

**What failed.** The log of changes was first never trimmed, which `TestUnderASteadyLoadEveryKindOfRecordLevelsOff` caught.
An old ledger that lacked only the last half second passed the check, and sent its own changes to the stations before a partner halted it. The newer disks then halted too (`TestAnOldCopyLeavesNoTraceThatHaltsTheNewerDisks`).
Partners now show a start the heads of its public logs as well, and nothing is sent until all keepers are heard or the 2 s are over.
Since a piece has each order as it stands when it is sent, a grant can be read before the cancellation that freed its seconds. It is passed over then, and taken when it is named again. That lost the order if one piece had both, since a piece names each once, so endings now go first.
A halted ledger also gave out lane numbers before it had read those of its copy.
