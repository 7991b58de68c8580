# Admitting orders

**The problem.** With more load than the machine can answer, every request should get an answer or a 429 within 2 s, fairly among tokens, and no promise should break.
`overload` on ten cores gave not one 429. The client sent nearly every order to all three replicas, the drill ran out of files, and partners' orders showed late.

**The design.** [The API's page](../docs/api.md#overload) states it. There are two bounds, since one would let a slow lender throttle orders that need no loan.

- *Up to the first commit,* a limit follows the delay, with start-time fair queues in front. It is that of `ff3034a`, with a quarter of the wait.
- *After it,* a token whose waiting orders fall behind may add no more of those. The ledger still answers its orders that need not wait.

## Measured
`overload --seed 5803`, shortened, on ten cores of a busy host, one run each. Waits are of single attempts, as the client saw them.

| | median, s | p99, s | over 2 s | violations |
|---|---|---|---|---|
| before | 2.4 | 22.9 | 56% | 446 |
| both bounds, and a client that hedges later when answers are slow | 1.7 | 15.9 | 42% | 3 |
| and a drill that keeps up: no goroutine for each order of its backlog, and priority over the Accord | 0.08 | 5.5 | 9% | 65 |
| and 16 waiting orders for a token in place of 64, a window of their own for retries, cheaper loans, and disks in memory | 0.17 | 5.0 | 8% | 47 |

So much of the first gain was the lab's: the drill carries the links, and had been sending its orders 7 s late. Two runs between the last rows met [bug 320](bugs/bug-320-a-panic-that-hung.md).
In the third row calls that got 429 kept their places in the client's window, and so shut out cheap orders: about 750 were answered a second. In the last it was about 1,600.

**This misses the target.** We take the slow attempts for loans: each needs several commits at several nations, and all of those share the same full cores. The Accord takes about half of them with little load.
Only some 14 orders were then before their first commit at each replica, far under the least limit, so a lower one would not help. The violations that we read were all of one replica that was restarted in the flood. It took 5 s to start, and 14 more to apply its log.
Admission would have to slow the whole nation for a sibling that is catching up, and doesn't.

## Fairness
One token floods a nation with orders for places, and another sends one at a time. On two cores:

| | the modest token's median wait, ms |
|---|---|
| fair queues alone, beside other tests | 1,113 |
| a token's only request waits in no line, and for no searcher | 637 |
| the leader's searches take turns by token, and a batch's waiting orders all count | 124 |

On ten cores the last was 22 ms.

## Wrong guesses
- We let slow commits cancel the allowance for a far lender. On a crowded disk, `slow-partner` then got 2,515 needless 429s.
- An order whose desk had given up counted as decided, so a backlog seemed to move.
- We first turned loans away at an expected wait of half a second, and took one slow commit for overload. On a slow host with four cuts, `crisis-many` then got 756 429s, each of which cost a second.
  The bound is now 1.25 s, and 1.6 s more unless commits stay slow. The tables above are from before that.

## A second try, which was not kept
`overload --seed 3552 --ends 4200`, on ten cores of a full host, one run each.

| | attempts over 2 s | 503s | orders never answered | violations |
|---|---|---|---|---|
| with [bug 356](bugs/bug-356-a-slow-disk-taken-for-overload.md) mended | 18% | 20,873 | 5,332 | 0 |
| and [cheaper ticks and floors](work-follows-change.md) | 16% | 12,204 | 6,265 | 0 |
| and an order counts in its token's backlog after its desk has given up (not kept) | 19% | 5,778 | 28,791 | 4 |

The ten seconds held in all three, but barely: the killed replica was ready 12.5 and 10.3 s after its restart in the last two, and the auditor allows 13. The four violations were orders of the cut-off nation
with no answer in 10 s. In that run the drill itself was 1.6 s late, and the Accord got 5.6 cores where it had got 7.1. So it doesn't show that the change does harm, but it shows no gain.

**The target is still missed.** Most slow attempts are orders that wait for the leader, and get 503 after 5 s. The controller looks at each waiting order again every 200 ms, so we suspect that a long list slows itself.
The Accord also made over 22,000 deeds in the first two runs, for fewer than 8,000 grants on loans. Borrowing ahead should probably stop while the leader is behind.

## Turning an order away before its commit
The 429 for a token whose loans lag was decided in `Apply`, so each cost a commit and a placing at every replica. Now the replica that has the request places it under the read lock, one at a time, by the same code. If it is new and would wait, it gets 429 at once.
In any doubt, and for a batch that is all or nothing, the ledger decides as before. A command whose caller has gone is dropped at the proposer. An order that already waits in the ledger stays, since its request may come again.
Both are tested in virtual time. **Their gain was not measured,** nor was another desk's p99 at twice the knee.
