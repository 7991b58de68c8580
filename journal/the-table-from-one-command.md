# The table from one command

[The first table](where-the-time-goes.md) was put together by a model from patches, `perf` and scripts, and could not be made again from a kept record.
Every big change needs it anew. So each drill's report now begins with it, and `--out` keeps it as `time.md`.

    boreal drill crisis --out crisis-1
    boreal drill world-small --out world-1
    boreal drill --audit crisis-1            # the same table again

`world` runs [on several machines](../docs/drills.md#an-accord-that-is-too-large-for-one-machine), with no further flag. `internal/lab/usage` measures, and `internal/lab/breakdown` counts. No check reads either.

## Choices

| question | chosen | instead of | why |
|---|---|---|---|
| The limit of a save | one flush, and the farther of a follower and the stations' majority | the commit and then the stations, as built | A limit should outlive a redesign. With `--in-service` the two differ by 19 ms. Side by side is not safe today, so no design yet can reach it |
| The limit of a loan | three crossings and three saves, by the charter's witnesses | two crossings | A deed counts only when countersigned. Change `limit.go` with the protocol |
| Whose lenders | the auditor's | the replica's | A lender that was asked in vain was not one that the order had to wait for |
| Phases | means over the middle tenth, and over the slowest 1% | each phase's own p50 and p99, as in the first studies | Percentiles of phases don't add up, so lost time can't be seen |
| Who asks for a breakdown | all, up to 1,000 a wall second, then an even sample | `Config.Timing`, or a second client | The first doubles every answer of `flat-out`. The second has its own connections and failover, which changes the drill |
| Waiting for a core | replicas' threads, and the kernel's pressure | all processes' threads | `crisis` has 321 processes |
| A replica's time on disk | left out: the machine's, and the replica's bytes written | the kernel's delay accounting | It is off by default, and would read as zero |

## Wrong guesses
- **Three stretches: calm, peak and faults.** In a cut-down `world-small`, 1,684 of 1,746 orders fell under `faults`, and no peak was left. Load and faults are now told apart.
- **The auditor names every loan's lender.** It dates deeds to the mission second, and found none for some of `smoke`'s. Their limit was then local, and they seemed 2,226 times over it. The replica's last lender now stands in.
- **A machine is slower if its replicas wait for a core longer than they run.** That held for all three nations of `smoke`, on cores that were 56% idle. It is now set against the median nation, and a full machine is a reason of its own.

## What it costs
Two nations and 700 orders a second, all asking, on three cores of a busy host. Three runs each, in turn.

| | p50, ms | p99, ms | replicas' processor seconds | the drill's |
|---|---|---|---|---|
| without | 13.9, 13.4, 14.9 | 26.0, 25.0, 29.2 | 13.8, 12.1, 14.8 | 2.49, 2.20, 2.63 |
| with | 14.6, 14.0, 15.1 | 29.5, 27.2, 30.6 | 13.0, 13.7, 14.9 | 2.35, 2.42, 2.64 |

Processor time didn't move beyond the noise. Waits were longer in all three pairs, by about 0.5 ms at the median and 2 at p99, which is less than runs differ, but may be real.
Reading `/proc` for 21 processes of six threads takes 4 ms, every 2 s. Making the table for a million orders takes 5 s, after the run.

## A first use
These runs only tried the tool. They shared a host with other work, so they say nothing of Boreal's speed, and the table showed that by itself.
In `crisis --ends 1800` on 11 cores the typical wait was 537 ms. The cores were 16% stolen and 12% idle, and 103 of the slowest 185 orders waited longest for a change of leader, with no fault injected.
A record that 39a8fefa made of `smoke` gave its waits, with the limits, the replica's phases and the machine as `missing`.

## What it can't tell
- Computing and bandwidth are not in the limit. On loopback it is 0.35 ms, which no wait will come within twice of. Judge that aim with `--in-service`.
- A `slow` fault doesn't raise the limit, and a flush is timed on a disk that is not yet busy.
- Sending is not parted from the kernel's other work.
- An order that waited behind another's loan shows `search`, with the step `other_orders`, and not that loan's lender.
- Several machines were tried only as three addresses of one.
