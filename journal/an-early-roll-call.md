# Calling the roll before the disk is open

**The problem.** A starting replica needs an answer from [both of its siblings](disks-that-forget.md). If one dies before it has answered, the nation has no majority until that one is back.
In seed 212 of `chaos` a replica had no answer 3.4 s after its start, and then its leader was killed. The auditor gives a start 3 s.

## Where the time went
The nation's charter key was replaced in those seconds, so we suspected a refused handshake, or a redial that backed off. It was neither. The replica asked nobody until
it had opened its three stores and loaded its ledger. Each store replays its log and syncs, and the drill's 300 processes share one disk and few cores. In that seed another nation
is restored in the same second.

The logs of the failed run were gone, and the seed held in two more runs, so this is the likeliest cause and not a certain one. In the first of those, on eight cores, that start took 1.1 s to open.
The second had five cores and a build that timed each stage. These are its slowest restart and the one in question, in ms from the start.

| | mirror open | Raft log open | ledger's store open | ledger loaded | roll call answered | processor time until loaded |
|---|---|---|---|---|---|---|
| the slowest | 1,426 | 2,150 | 3,381 | 3,609 | 4,343 | 334 |
| the one in question | 226 | 259 | 363 | 528 | 624 | 308 |

So the same work takes half a second or several, by what else the machine is doing.

## Options
1. **Open faster,** with smaller memtables or the stores side by side. That would help, but the gap would still grow with the ledger and with a slow disk.
2. **Ask once the Raft log is open.** It changes no rule, but leaves more than half of the gap.
3. **Ask first.** Chosen. An answer says what the sibling knows, and nothing in it depends on the asker's disk.

`spec/rejoin.pml` lets any time pass between one answer and the next, and before the asker acts on them. So any answer since the start will do, and a replica now also keeps those of a round that was incomplete.
It prefers a fresh round, and falls back on the older answers only to begin with. Three things needed care.

- **The folder is locked first,** or an answer could be older than the last life's last vote.
- **A [clean stop's token](a-clean-stop.md) is on the disk,** so the early call lacks it. The holder still spends it on the first start that it hears of, but lets that start show it later. The price is that a start which fails loses the token.
- **The ledger may know that a sibling's key was replaced,** and the charter's file not. An answer under the old key is dropped, also if the news comes later from the other sibling.
  So a replica should be started with a fresh export, or it gains nothing for that sibling.

## A second slow start
Both runs also had a wiped replica that took over 3.5 s, with its stores open almost at once. A sibling's key had been replaced, and it had only the founding charter. A starting replica
ignores what callers say of its own nation's roster for 3 s, in which it expects to reach its group. This one never could. It now stops ignoring them once a sibling's address has answered
with another key. Whoever can fake that could as well keep silent for the 3 s. Of five replicas the other three are enough, so there nothing has changed.

**What is left.** The sibling can still die in the moment before the first answer, or be dead already. A wiped replica still waits the 3 s if its sibling's address is new too.

## Seeds since
On machines of 8 cores, seed 212 held in all four runs, and so did 15 of 16 new seeds. **Seed 408 broke `partners_within_10s`.** A replica showed its partners' orders 10.07 s after the auditor
counted it as up. It had taken 7.7 s to answer anything, and 5 s more to apply what it had missed. Its copies of partners' logs stood still meanwhile, most likely for a ruling that its ledger had yet to reach.
In those seconds one nation's charter key was replaced and another was recovered. The whole machine was slow, with thousands of orders waiting. No answer was wrong.

The mirror and Raft's stores now open side by side. In the timed starts above, the mirror was about two fifths of the opening. That is a smaller gap and no cure: we have not found out what makes
those two changes so costly, and a slow enough machine will fail such a seed again.

The next run of seed 408 failed in another way, by the drill's own fault. It had a nation propose the new key in the very instant at which it destroyed that nation's disks, and then waited for ever
for a text that nobody had. It now asks no nation to propose within 10 s of its loss. The seed then held, on a faster machine than the first.

With both changes, seed 408 held on each of three virtual machines of 8 cores, at `1d65308`. A slower one could still miss the 10 s.
