# Races among hungry nations, and the time of a plan

**The problem.** `crisis-many` had a p99 of 156 ms and `plans` one of 158, against a target of 100.
Unless it says otherwise, each figure is one run of `bench/lending`, in virtual time. A *slow* grant is a borrowed one that took over 100 ms.

## Why grants are slow in `crisis-many`
Each waiting order's asks and answers were logged, in the first 5,400 s of seed 3401. We had expected races for an hour's last joules. **More than half of the slow grants lacked only seconds.**

| the first ask was for | orders | slow: the lender no longer had it | slow: otherwise, mostly another's earmark |
|---|---|---|---|
| seconds | 605 | 27 | 9 |
| a budget | 361 | 12 | 21 |
| both | 53 | 1 | 1 |

| seed 3401 | slow, % | asks | deeds | fill: overall, hot, worst | kept |
|---|---|---|---|---|---|
| before | 0.80 | 2,300 | 3,138 | 100.0, 100.1, 98.6 | |
| hungry lenders give 40% of their stock, idle ones their cushions, and guesses go to hungry ones too | 0.80 | 2,293 | 2,965 | 99.9, 99.9, 98.9 | no |
| **a fallback:** a second lender is asked for another window (`control/fallback.go`) | 0.54 | 2,636 | 3,468 | 99.9, 99.9, 98.8 | yes |
| that, and hungry lenders give 40% | 0.62 | 2,797 | 3,551 | 100.0, 100.2, 99.1 | no |
| **a fallback, and an order with a later window joins no race** (`mayRace`) | 0.35 | 2,365 | 3,260 | 99.8, 99.8, 98.8 | yes |
| those, and `now` orders too prefer an hour with plenty | 0.32 | 2,344 | 3,212 | 99.8, 99.7, 98.6 | no |

If no second lender has a window, the fallback is now a later one of the first lender's. That was not measured by itself. On seeds that nothing was tuned to:

| before; after | slow, % | longest, ms | asks | fill: overall, hot, worst |
|---|---|---|---|---|
| `crisis-many` 3402, 5,400 s | 0.85; 0.40 | 458; 1,322 | 2,462; 2,563 | 99.5, 99.3, 98.4; 99.1, 98.5, 97.2 |
| `crisis-turn` 3403, 9,600 s | 0.76; 0.57 | 930; 930 | 3,043; 3,316 | 98.6, 96.7, 96.0; 98.5, 96.7, 95.6 |

So it costs up to a point of fill.

## The loser of a race
Its lender's plea was barred, and repeated a round trip later. A witness now keeps a barred plea for that long, and delivers once the earmark ends (`node/barred.go`).
To the ledger that is a repeated message, so no model changes. Neither the simulator nor `bench/lending` has it. On real replicas in virtual time, an order 70 ms behind the winner waits at most 140 ms; by reckoning it waited 200.

On paper we also let a witness say yes to a second borrower, once it has recorded the first one's deed. That is safe, since both bars hold. But the second's acknowledged order would then hang on a third nation's release, so it was dropped.

## Commits
A loan that an order waits for cost about 24 commits in the Accord, and six of those only ended its earmark. Such a word now shares the witness's next batch, or goes by itself after 25 ms (`node/hitchers.go`).
Others' deeds share the next batch too. They had waited up to 100 ms for a tick, which `bench/lending` doesn't model, and which makes asks in vain likelier. Neither gain was timed.

Asks, pleas and words are still separate calls. They share a connection, and pleas and words share commits, so one message would save only framing. That was not built.

## A plan
Drills were traced on a host too crowded to trust their waits, so we went by counts and profiles. A plan of 250 orders reached the leader over 17 ms or more, and made about 15 deeds, where `bench/lending` shows 6.

| processor time for each plan, ms | before | after |
|---|---|---|
| applying its grants: each worked out the whole hour's free seconds, and now only its window's (`narrowFree`) | 8.9 | 3.4 |
| with its orders spread over 40 ms: looking for the deeds that they await, at each batch. Orders that await the same ones are now judged together | 5 | 2 |
| likewise, the controller's ticks, which look for those too | 36 | 28 |

Two more changes gained nothing that these profiles could show: wants are merged in place, and a long line is not reviewed while its grants are being committed. The second is for the node, where such a review holds up `Apply`.

**What is left** is the review, 15 to 19 ms a plan. Each tick that touches a satellite books all its waiting orders again, since nothing is kept between ticks. And the last order can't be asked for until its request has been read.

## A batch
A batch is committed in parts of 16 to 512 orders, and each part waited for the loans of the one before. Now an `Admit` names the last order of its batch that still waited, and the ledger keeps them in turn (`node/parts.go`).
612 orders take one round trip in virtual time. It was not timed on real processes.

## Not done
`crisis-10x` was not run again, and nothing here should lower its asks. The earmark that once stood for 2.4 s was not traced. By the code, one stands for as long as its borrower goes on asking in that slot.
