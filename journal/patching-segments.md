# Patching segments

**The problem.** A booking was a whole signed segment, so every new order sent it again, to each open contact. In `random` 9405 one segment had 56 commands in 1.7 kB, and 322 deeds in 131 kB.
A budget of 250 kB a second bounded that, and [turned orders away](bugs/bug-113-a-booking-waits-for-its-refresh.md) with 429 once it was spent, for up to 12 s. A new leader also called every station, and signed and sent everything again.

## The options
`BenchmarkOneMoreOrder` has a real ledger, booker and station's planner, and adds one order to 4,000 that have targets. These are means of 60, in one run on three cores of a busy host, so times are good to about a third. They leave out TLS and the station's disk.

| | bytes on the line | leader, ms | station, ms |
|---|---|---|---|
| the whole segment, as before | 185,183 | 4.6 | 0.25 |
| a patch of protobuf fields | 100,840 | 5.4 | 0.29 |
| **and targets sealed in blocks** | **961** | 5.4 | 0.18 |
| the same with zstd, and the last segment as its dictionary | 984 | 13.3 | 0.66 |

zstd is 2f9acca5, "Try zstd for the patches of segments", which the next reverts. It finds no more, and must index the whole base for every patch.

**Signed pieces** were not built. They would spare the leader the whole draft, which patches don't. But a station would have to choose among pieces to fill a share, pieces would share deeds, and a satellite would act on part of what its owner meant.
With patches the station holds the very bytes that it held before, so plans, shares, its disk and its log are as they were.

## The design
- **A patch** is from the last booking that was sent for that contact, and waits for no answer. It is made as it leaves, so a slow link still gets only the newest. A station that lacks the base says so, and is sent the whole.
- **A stream begins with the station's holdings.** A booking names its lane's revision and its contact's end. The leader skips it only if both are equal to its own. A rule of "at least as new" would trust a booking from a history that was lost. A booking that is damaged on disk fails its sum, and is not named.
- **A new leader's first round goes by nearest cutoff.** It can't patch its predecessor's bytes, so a lane's first change goes whole.
- **Blocks.** Targets are bound to their commands, so one ciphertext changed entirely with any order. A block ends after a command whose serial has a certain hash, and keeps its ciphertext while it is unchanged. It costs about a byte for each command, and is used only if that fits in the allowance which grants counted on.
  A satellite of wire 13 would skip blocks, and run the orders with no targets. So they are sent only to a boot that has reported wire 14, and no other boot takes that segment's commands.
- **Connections.** Every replica already asked its own stations for the time. A leader now uses those connections, so its first answers wait for no handshake. It keeps the others for 30 s after its term. To keep all open at followers would cost each a file for every station.
- `spec/bookings.pml` holds in 13,745 states, and fails with each of six planted mistakes. The simulator's seeds from 10,000,000 on use holdings and patches.

## In a drill
`random` 9405 to its second 2,400, with one replica a nation and disks in memory. Three alternating runs on half of a quiet machine of 32 cores, with `leaders` on the other half. The host withheld 1 to 21 processor seconds of a run.
Before is ba8c7b7e. After is that with these changes, and the first form of [the election's](a-starved-leader.md). No promise broke, and no cutoff was missed.

| | before | after |
|---|---|---|
| worst p99, ms | 2,239; 3,268; 3,256 | **243; 250; 269** |
| longest wait, ms | 11,624; 11,872; 11,670 | 1,479; 1,823; 1,506 |
| bytes with partners' stations, for an order, with heartbeats and reports | 9,591; 9,700; 9,970 | 3,931; 3,906; 3,936 |
| the same in `leaders` | 1,740; 1,720; 1,718 | 706; 709; 703 |
| processor ms for an order: replicas | 21.7; 21.5; 19.5 | 21.1; 20.0; 20.4 |
| and stations | 6.6; 6.3; 5.9 | 6.4; 6.1; 6.2 |

Holdings, the order of the first round and the kept connections were not measured by themselves. No process of wire 13 was run against these: tests stand in for those.

## What is left
The leader still drafts and signs the whole segment, once a tick at most, so its processor time did not fall. The budget stays for that, at 80 times the bytes, or 10 for a segment that must leave orders out, and once for a segment in place of once for each contact.
Beyond it, or beyond 250 kB a second to stations and satellites of wire 13, segments take turns, and no 429 holds new orders back meanwhile.

## Wrong guesses
- Sorting every first round changed the order of the simulator's sends, and so the run of a seed that shows bug 1124. Rounds of up to eight satellites gain nothing by it, and are left alone.
- We took blocks for a refinement. Without them a patch saves under half, as the first attempt had found.
