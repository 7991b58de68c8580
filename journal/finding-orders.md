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

Between 2% and 5% of `Apply`, and 13 bytes an order. The flat-out runs were too noisy to confirm that, and don't rule out a loss of a tenth.
Each comparison is of one commit, with and without the index.

| | without | with |
|---|---|---|
| `bench flat-out boreal-spread --for 10s`, alternately on a machine of 32 cores, grants a second | 27,264; 32,066; 21,055 | 24,739; 23,784; 20,145 |
| in those runs, how long its cores waited for their host, s | 2.9; 0.3; 18 | 2.9; 35; 39 |
| `BenchmarkGranting`, alternately on three cores of a busy machine, µs a grant | 22.4; 25.4; 28.9; 27.4; 28.5 | 24.0; 27.4; 27.1; 28.7; 29.9 |
| the same, bytes written for a grant | 154 | 167 |
| the index's part of `Apply`, in a profile of that and in one of a replica that took and cancelled 100,000 rows | | 1.8%; 2.2% |

The flat-out run with the index was the slower in all three pairs. Only the first pair had the host equally, and that lost 9%, where two runs without the index on a quiet host differed by 18%. It should be repeated on a quiet host.

Through the API, among 100,000 orders, a list by a label, note, desk or box that none has took 118 to 153 ms, and STAPI's 149. Each now takes 11 or 12, as it does among 100.
