# Changing orders

**The problem.** To change an order, a desk had to cancel it and order again, and might be left with neither. It could not order a stereo pair without risking half of one, or see an answer beforehand.

## Searching in a lane that doesn't exist yet

All three need to place an order as if something had happened already.

| option | verdict |
|---|---|
| Cancel, place, and undo on failure | The leader plans under a read lock, and a dry run has no commit. And every later change to `grant` would need its undoing. |
| Run the real commands on a copy of the ledger | One map that is shared by mistake makes replicas differ, silently. |
| **Copy only the lane** | Chosen. Its bookings are a copy-on-write tree, and every search takes the lane as a parameter already. |

The leader's market is told the same differences, for just one call at a time. So a replacement can use what it frees and borrow the rest, and no other order counts on either.
At first only `Market.Find` was told. `FindLikely` was not, and a pair with room for one half took 10 s to be refused.

## Borrowing for an all-or-nothing batch

| option | verdict |
|---|---|
| Grant only on what the nation holds | A narrow window is a partner's six times in seven, so most pairs would be refused needlessly. |
| The leader books all, and proposes them together | One round trip. But the second half waits for the first's booking to fall through, the first waits for the second, and other orders get between them. |
| **One order at a time waits on the batch's behalf** | Chosen. The leader treats it as any other order, and the batch holds nothing. It costs a loan's time for each order that borrows. |

Such a batch is not granted on promised deeds, since each order's would have to stay earmarked until the last has its own. So each loan takes a round trip and a half: 122 ms at 80 ms, in virtual time.

## What it costs

Medians of 30 requests in ms, measured as for [urgent orders](urgent-orders.md#what-it-costs).

| open orders | a replacement | a pair | a dry run | a dry run of 1,000 |
|---|---|---|---|---|
| 100 | 2.2 | 3.1 | 1.2 | 63 |
| 100,000 on 240 satellites | 1.4 | 1.9 | 1.5 | 79 |
| 100,000 on 12 satellites | 1.1 | 1.6 | 2.4 | 70 |

A dry run holds its replica's ledger while it places its orders, so a large one delays real orders there.

## Smaller things

- An unknown id in `replaces` gets a saved refusal, and not an error. Otherwise a late copy of the request could be granted after its desk was told no.
- A sealed order can be replaced, and then both may run. The alternative was to refuse, but nearly every order that is worth pre-empting in a crisis is sealed.
- A batch's ids are hashed into each of its requests. Otherwise `order retry` on one half could be granted alone.
- If the cause of a batch's refusal is retryable, all its orders show that reason. A refusal's reason and whom it names must agree.
