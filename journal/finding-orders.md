# Finding orders without reading them all

**The problem.** A list by label, note, desk, place or a rare state read every order: 1.2 s for a million, and as long again for each page
that found nothing. `GET /stapi/orders` did the same for orders without a target. The flat-out rate is bounded by what `Apply` writes, so an index must write little.

| option | |
|---|---|
| a key for each order and trait | Not built. An order writes two keys today, and would write four to seven, and more at each change of state. Notes would need a key for each word or trigram |
| a key for each trait and block of orders | Not built. With 240 satellites that is still nearly a key an order, and the retention would have to find them again |
| an index in each replica's memory | Not built. The first list after each start would read every order |
| **one summary for each 256 orders** | Chosen. It has a bit for each state, the span of time, and Bloom filters of 512 bytes for names and cells of the map, and 1,024 for notes' trigrams. A commit writes it once, and only if it gained a bit |

A summary only grows, so no change of an order needs a read of the others. It goes with its block's last order. It follows from the orders, so a recovery makes it again.

**Older stores.** A migration of four million orders in one entry of the log would stop the nation for seconds. So one key says from which number on the orders
are in summaries. A store that lacks it has none. Each tick takes in 512 more, newest first, and a list reads the rest in full.
`TestTheOrdersOfEarlierLedgersAreFoundBeforeAndAfterTheyAreIndexed` compares both ways of reading after each tick, on the stores of ledgers 40 to 44.

## What it gains

`BenchmarkFindingOrders`: a million orders in Pebble, each sheet of 1,000 with its label, and each note a random number. It ran at idle priority on a
busy machine, so the times only rank. The counts are exact.

| looking for | orders read | ms |
|---|---|---|
| one label, without the index | 1,000,000 | 3,100 |
| one label | 1,280 | 35 |
| a word that no note has | 0 | 12 |
| a state that no order has | 0 | 15 |
| five digits of a note | 285,000 | 730 |

The last is the weak case: notes of digits alone have few trigrams, and each block has most of them. So is a box, if every block has targets all over the world.
A list still reads every summary, which is a 256th of the records.

## What it costs

Not measured yet.
