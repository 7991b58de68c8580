# Orders that need a loan wait in the ledger, and the leader decides them

## The problem
Lending was quick in `crisis` because it said no. On `exact` a third of the orders were refused for seconds that nobody used, and `plans`
filled 9%. An allowance of asks, a rule for swamped satellites and lenders' cushions each refused orders that a partner could have covered.
The borrower's loop was also written four times, so the simulator measured a copy.

Taking those rules out is not enough. Once many orders wait, they get in each other's way:
- Three replicas that each borrow count on the same free quota, and on the same partner's.
- A `now` order that fits at once moves the lane past an earlier one that is waiting for its loan. In a plan that is sent in order of time,
  one order in seven is on the nation's own seconds, and kills all that wait before it.
- A loan that arrives is taken by whichever order comes next, and the one that asked for it needs a second round trip.

## The options
1. **Each replica borrows for its own orders,** as before, and asks while the first try commits. That has the fewest commits, but it
   cures none of the three. We didn't build it.
2. **Replicas forward short orders to the leader.** That cures the first. It can't cure the second, since both orders may be in one batch
   of the log, where only the ledger sees them. We didn't build it either.
3. **The ledger parks the order,** unanswered, and parks later orders for that satellite behind it. The leader reads them from its own
   ledger, books them on paper against all that the nation and its partners have free, asks, and commits each answer's deeds with the grants
   that they allow. Whichever replica has the desk on the line answers when that is applied.

We built the third. It needs no call between replicas, an order sent to all three waits once, and a new leader finds the waiting orders in its ledger.

## What it costs
The first try is committed before the ask leaves, so a loan takes a round trip and three commits, not two: the borrower's first, the lender's
debit, and the deed with the grant. In the simulator, with commits of about 1.1 ms, that is 84 ms at the median and 85.5 at p99. Asking during the first
commit would save one of them, but the leader would have to place every order twice, the ones that fit too. We left it.
A refusal for want of quota takes two commits, and so does an order that merely waits behind another.

First results, simulated, seed 1:

| | needless | fill: overall, hot, worst nation | waited | worst p99, ms |
|---|---|---|---|---|
| `exact` | 0.00% | 100.0, 100.0, 99.8 | 31% | 85.5 |
| `plans` | 0.00% | 100.0, 100.0, 100.0 | 98% | 85.4 |
| `crisis` | 0.01% | 98.7, 97.7, 97.0 | 1.3% | 84.5 |

[Stranding behind a lane](late-orders.md) was most of what `crisis` still lost.

## Rules that went, and what replaced them
| was | is |
|---|---|
| two allowances of asks, which refused orders | a pace of 200 asks a second for each pair of nations; wants merge while they wait for it. At first that was each way, and one `random` seed of 200 reached 252. Halving it changed no p99 by more than 0.4 ms in the two busiest seeds |
| no waiting on a swamped satellite | an order that nobody could cover is refused with no ask, which is most of a crisis |
| a cushion, a last call, top-ups, and what a lender expects to need | a waiting order gets all that is free, down to [the floor](the-floor.md); only a guess ranks below the lender's own guesses |
| a lender's "no more", believed for 20 mission minutes | each answer says what is left, and that stands in for the mirror for 400 ms |
| a second policy above 13 nations | none |

## Small things that mattered
- **An order that only a waiting order's failure could serve waits too,** with no ask. Refusing it at once would be needless by the
  report's own definition, since the quota is unclaimed until the first order is granted.
- **Orders within 5 ms of each other may be granted in the order of their windows.** A plan sent at one instant reaches the node shuffled.
- **A lender can make only 256 deeds in a slot.** Borrowing an hour a second at a time ran into that after 572 orders. The remainder that goes
  with a loan now grows with the deeds made, and all 3,600 are granted.
- **A lender that is heard but doesn't answer** kept orders waiting for up to 25 s in `random`, behind links cut one way. It now counts as cut off after
  1.5 s, and empty asks find out when it is back.

## Wrong guesses
- We believed an answer's own word for what it had given. A liar that said "I have plenty" and sent a useless deed was asked eight times, and the order
  was refused beside an honest partner. Only what the ledger took in counts now.
- We expected `plans` to take 86 ms on real processes too. A plan's 220 requests come at one instant, and reading, deciding and answering them
  all takes another 20 to 35 ms.
