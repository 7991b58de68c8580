# Rosters, and telling a stranger

**The problem.** Every process took its peers' keys from the founding charter, once. A new station or a stolen replica key meant a new Accord.

**A roster is state, not events.** Events in the authority log would be smaller, but that log is trimmed, and stations and satellites don't read it.
The whole state is some 100 bytes a station, merges by rank in any order, and lets a receiver skip versions. That is also the bound on a hostile nation:
others take one in ten seconds, and lose nothing by it. The rank is the key's generation, then the version. By version alone, a thief signs the highest and wins for ever.

**Numbers without agreement.** Each nation has 64 after the founders'. Interleaving (128 × k + nation) would allow more, but one hostile nation could make every process's list
8,000 long; with blocks, seven nations make at most 448 places. A pair of nation and number would be cleanest, and would change every message that names a station.
The price is gaps: the command line and the console both indexed the list of stations by number, and had to stop.

**How it travels.** We first meant to use the bulletin between nations, the lines to stations, and segments to satellites. That is three mechanisms, and all fail in the same case:
they need a connection, which needs the key that is the news. Two nations that replace all their keys during a cut never meet again, and a satellite that loses its disk
after its stations were replaced is lost for good. So there is one mechanism, below gRPC. The certificate shows a mark, and a caller with more sends signed changes, whoever it is.
An Accord that never changes sends no byte more. Asking at every connection would have doubled the handshakes after a cut.

**Following an edition.** Rebuilding the leader for each edition was the least code, but it redials every station and books everything again, and any partner could cause that. So lists
grow in place, and a roster doesn't reload the ledger. A station does hang up when the fleet grows, since it may have turned down the new satellite's contacts.

**Logs wait.** A timetable that names an unknown station is a fault, and is left out for good. So a log's head says which rulings and roster it needs. The follower holds such a chunk until they come,
and counts the partner as in touch meanwhile, or loans would be refused at each change.

**What a change costs orders.** Three nations of three replicas, 24 stations and 240 satellites shared three cores, at 200 orders a second. The table has the slowest 1% in the five seconds
around a change, in ms, from single runs. No order was refused.

| | no change | closing a station | adding one | retiring one | adding a satellite |
|---|---|---|---|---|---|
| every peer briefed at once, two runs | 6 to 28 | 10 | 141, 115 | 183, 101 | 396, 375 |
| briefs spread: 1.5 s for stations, 6 s for satellites | 7 to 10 | | 13 | 22 | 240 |
| and a ruling keeps the ledger's lanes | 3 to 10 | | 8 | 12 | 52 |

We blamed the revision of 48 timetables, but closing a station revises them too, and cost nothing. It was the burst of handshakes. A second run with the spread was spoilt by other work on the
machine, and gave 30 to 73 with no change. A new satellite still shows, and we have not profiled what is left.

**What a thief of the charter key taught us.**
- If replicas took their own roster from anyone, one roster with three false keys would part them, and they could never commit the cure. So they don't, unless they have been out of touch for
  three seconds. The exception is for a replica with an empty disk whose siblings' keys are both new.
- We forgot the stations. In the first trial the nation's own station took the thief's roster, refused its replicas, and the nation could grant nothing. Stations now have the same rule.
- Briefs went only from caller to server. But a thief who also moves the replicas' addresses leaves nobody calling the true nation, which then never hears that its key was replaced.
  So a brief is answered with rulings, and while a roster is stale even a stranger's is.
- A roster may list another nation's key, which the first scan of the charter would have taken for the lister's. Refusing duplicates would depend on the order of arrival. The caller's own name decides instead.

The model, `spec/roster.pml`, came after the first trials and not before them. It has two nations and 9,144 states, and fails without each of six rules. It leaves out the three seconds, pacing and lost disks, and [that hid a way in](countersigned-rosters.md).
The simulator adds and retires stations from seed 2251799813685248 on. It found one fault: a new leader that is told of a plan by a station which it has yet to call.
