# Claims before deeds

**The problem.** In the large Accord three returning nations took up to 16.4 s to show their partners' orders, where 10 are promised.
We could not play it again to look, so we built `bench reunion`. Three real replicas return to 31 real feeds, which hold 925,000 grants
and 448,000 deeds, while 93 readers fetch their own claims and 100 orders a second go on. On one slow core a replica, it is a little
worse than the large run was.

## What set the time
The drill looks at each replica every 320 ms, and redialling takes about half a second, so it was neither of those. The figure counts
claims only, and claims wait for no lock of the ledger's. It was the processor, and most of that went on other things.

- **Deeds.** A leader spent 43 processor seconds on the return, 19 of them on deeds' signatures. The claims needed under 6. Both
  began at once, and shared the cores.
- **Deeds that wait.** Givers' logs arrive out of step, so hundreds of deeds wait on one page, and each new one looked them all up
  again. That was 60% of every replica's ledger thread.
- **Relays.** While an owner's chunk waited its turn, the owner counted as silent. Relays were still being called after 8 s, and
  would have sent everything again. The benchmark's partners don't relay, so it shows the calls and not their cost.
- **Sending.** A returning replica read and packed its own backlog 31 times.

## What we changed
1. **Claims go first.** A log of authority that is far behind waits while a backlog of claims comes in, and so do the mirror's
   compactions. That lasts ten seconds at most, and a quarter of the time after that, so no flood of claims can stop them.
2. **Certificates overtake.** A revocation could already lie behind half a minute of deeds, and 1 made that longer. A nation that
   is behind now asks its partners for their certificates.
3. Entries that wait for us are not their owner's silence.
4. A waiting deed remembers which deed it lacks. Only two threads check signatures.
5. A backlog's chunks are read and packed once. The mirror makes no object for each claim, and looks up no page that is new.

Every deed is still checked, just as before.

## The numbers
"Before" is `521f134`, and "after" is `97baa81`, which has other work too. They ran on different machines of one kind, about 1.7 times
as slow as the one that we profiled on. Each row is one run.

| cores a replica | | claims in, s: slowest, quickest replica | deeds in, s | orders until the claims were in: p50, p99, ms |
|---|---|---|---|---|
| 2 | before | 8.5, 5.9 | 39 | 55, 393 |
| | after | 6.2, 4.7 | 40 | 25, 489 |
| 1 | before | 17.8, 13.0 | 79 | 100, 2,179 |
| | after | 9.3, 7.9 | 79 | 41, 1,150 |
| 1, first run on a new machine | before | 21.3, 13.7 | 82 | 82, 3,562 |
| | after | **15.5**, 9.7 | 86 | 83, 2,819 |

Two earlier versions, each on another machine, took 4.8 and 5.9 s on two cores. So machines differ by more than those versions do.

- **The first run on a new virtual machine was bad all three times,** and some orders failed in it. We suspect memory that
  had never been touched, and have not shown it.
- **Deeds are no quicker,** and until they are in, the nation doesn't borrow.
- **Live orders at the returning nation are still slow** for those seconds, on so few cores.

At `81d7908`, `return` caught up in 3.2 s on 18 cores, and its p99 went from 8.9 ms to 12.9. The stand-in with 32 nations of one
replica caught up in 1.5 s on 14 cores, and its p99 went from 29 ms to 324. We still have not profiled that. Both kept every promise.
A run of `return` on a machine that other work had swamped, with waits of 40 s, left orders unended and deeds on their way.

## A wrong guess, and what is not built
We first let 1,024 notices a second through beside the claims, to keep revocations moving. That was about a quarter of a leader's work.

- **No check for deeds of past hours.** We reckon that only a third of the backlog is that old.
- **Checking only the deeds that we rest on.** Those rest on others, and a bad one would be found only on board.
- **Signatures in batches.** A batch accepts some that a satellite refuses.
- **One record for an order's four states.** The owner would have to sign a second form of its log.

## Since then
[Deeds have left Raft](deeds-for-their-parties.md), and come with the claims. So the authority log has no long backlog, and no longer yields.
