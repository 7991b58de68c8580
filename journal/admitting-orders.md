# Admitting orders

## The problem
Nine nations at 180 times real speed, on four cores, with half the ranges exact (`random`, seed 78): the median wait was 9 s, a tenth of the orders were never answered, 7% were refused needlessly, and
partners' orders took 11.5 s to show after a cut. Not one request got a 429. The only bound was 8,192 orders in flight, whatever they cost and whoever sent them.

Three things made it worse than the load itself:

- **The client hedged on every order.** A replica that is short of a processor is silent for 150 ms all the time, so each order went to all three.
- **Orders queued inside the node,** in front of the same commits that ticks, loans and partners' news need.
- **The drill drowned itself.** It kept a goroutine for every order of its backlog, and the links between nations run in its process.

## What we chose
A limit on the orders at work, which follows the delay that they meet, with fair queues in front of it. [docs/overload.md](../docs/overload.md) states it. The parts are the field's:
a gradient limit as in TCP Vegas, CoDel's rule that only lasting delay counts, and start-time fair queueing.

- **The delay is up to the first commit, not to the answer.** With the whole wait, a slow or hostile lender would have throttled a nation's local orders. We saw that on paper, and didn't build it.
- **It is not the processor's use, or Go's run queue.** Those miss the ledger's one thread and a leader that is busy elsewhere. A commit passes through all of them.
- **A slow disk is not overload.** A model with commits of 500 ms, whose first 10 s had a fixed target, turned away 37% of a load that it could carry. So the target lies above the quickest recent commit.
- **A line is judged by its pace, not by its oldest order's age.** Going by age, a line at three times the load takes in three seconds' worth before it notices, and then nothing until it is empty.
- **`Retry-After` grows with the crowd.** With 1 s for everyone, a swamped machine sent 4,400 noes a second beside 500 answers.

## Measurements
`overload` sends 6,000 orders a second for 15 s. One virtual machine of 8 cores answers about 4,400, and the drill ran on it too. Each row is one run, on a machine of its own, and those differ in speed.

| | violations | catch-up, s | worst p99, s | missed cutoffs |
|---|---|---|---|---|
| as it was | 361 | 63.8 | 49.3 | 4 |
| the client's and the drill's cures, with no limit | 8 | 11.8 | 16.2 | 0 |
| and a limit of at least 16 | 0 | 6.9 | 10.0 | 0 |
| **at least 64** | 0 | 6.4 | 6.4 | 0 |
| at least 256 | 0 | 8.4 | 9.4 | 0 |
| at least 64, with a target of 250 ms | 0 | 8.5 | 8.5 | 0 |

We had expected the lowest floor to do best. But on a shared machine most of the delay is others' doing, and a commit of 16 orders costs about as much as one of 64.

**Every one of those runs refused 7 to 13% of its orders needlessly,** and two repeats under the profiler broke the 10 s promise again. We suspected the lenders' timeouts. With the drill on a second machine, the
same load had 0.02% and a catch-up of 3.4 s. So it was the lab: the drill's goroutines waited up to a second for a thread, and the links were among them. A lower priority for the Accord didn't cure that. The links now have a process of their own.

On two machines, the limit made little difference to this workload: without it, 0.06% were needless and no promise broke. The Go client's window already bounds what one desk has under way. The limit matters
when the machine is shared, when orders are costly, and when a desk has no such manners: without it `TestAGreedyDeskIsTurnedAwayAndAModestOneIsServed` gets no 429 in 45 s. With it, the modest desk's median was 15 ms.

On four cores, where `overload` is over four times too much, no promise broke, no cutoff was missed, catch-up took 5.2 s and 0.7% were needless. Seed 78 of `random` at 180 times real speed, on eight cores, had no violation. `crisis-kill` on eight had no 429.

## The leader fell behind its followers
`TestAFloodOfGrantsLosesNoneOfThem` failed on four cores: 8,770 granted orders never ran, and with admission still 56 to 1,500. We guessed that a round of segments took too long, put the soonest cutoffs first, and nothing changed.
A line in the log at each end showed why: by the leader's ledger a cutoff was 94 s away, and by the station's clock it was 60 s past. **The leader's copy was three wall seconds old.** Raft commits without waiting for the leader to apply,
and the followers, with less to do, saw quick commits and admitted more. A leader that is over 16 entries behind now holds their proposals back, for up to a second. They take that for delay, and their limits fall. No order was lost after that.

The test then still failed once in two, for too few grants. Its desks heed no `Retry-After`, so replicas read five million orders only to turn them away. A batch's 429 now comes after a second, which cut that to under one million.

The soonest cutoffs went back in later, when a burst over 5,000 satellites [missed 19](the-large-accord-again.md).

## What is left
- **`cut_off_keeps_granting` can't hold under lasting overload.** It wants every order of a cut-off nation answered within 10 s of being due, 429s or not. We left it as strict as it was, so `overload` floods only nations that are connected.
- **A drill that ends with orders unanswered may report `endings_are_true`,** for an order that the node finished after the final list was read.
