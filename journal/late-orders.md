# A late `now` order waits for a loan, and loans are exact

Three trade-offs, each built both ways. The figures are simulated, one run each: seed 2 of the named workloads, and `random` seeds 101 to 128
with their cancellations removed, which would [hide everything else](cancelled-and-sealed.md). They predate asking round a cut link.

## Wait for a loan before the lane passes idle quota, or grant at once?
A `now` order with a wide range is never short. It takes its nation's next own block, or next hour, and the lane moves past partners' idle
quota, which the nation can then never use.

| | fill: overall, hot, worst nation | waited | local p99, ms |
|---|---|---|---|
| `crisis`, grant at once (4b48acf) | 99.0, 98.0, 98.2 | 0.5% | 1.8 |
| `crisis`, wait | 99.6, 99.3, 99.2 | 1.5% | 3.0 |
| `region`, grant at once | 96.2, 93.9, 89.4 | 1.5% | 1.9 |
| `region`, wait | 99.0, 99.0, 97.6 | 3.6% | 3.0 |
| `random`, mean fill: at once, wait | 96.5, 96.7 | | |

We wait. By place it is decisive: a sighting lasts three minutes, and a nation's own block may be at its end.

An order is *late* if its own quota would put it off by ten minutes, or by anything at all while its lane has a queue. It then waits for one loan at
most, and only if the earlier window would leave room for more orders like it. Orders with over twelve hours to spare never wait, or a nation that
loads three days of plans would borrow the whole fleet for nothing. On `crisis` seed 1:

| late means | fill: overall, hot | waited |
|---|---|---|
| ten minutes | 98.65, 97.87 | 2.1% |
| ten minutes, or a queue | 99.63, 99.68 | 2.8% |
| two minutes, or a queue | 99.63, 99.61 | 3.2% |
| any delay | 99.63, 99.74 | 5.9% |

**Our wrong guess** was that whole hours were being stranded. Comparing each slot with the reference's showed nearly all the loss in the
run's first hour, which has only minutes left when a crisis begins. Skipping two minutes at a time used those up with a fifth of the orders.

## Lend exactly what is asked, or a margin?
| | waited | deeds | fill |
|---|---|---|---|
| `exact`, exactly | 31.2% | 2,139 | 100.0 |
| `exact`, a minute on either side (8c2d22f) | 31.9% | 4,234 | 100.0 |
| `crisis`, exactly; with the margin | 1.50%; 1.40% | 10,786; 11,225 | 99.62; 99.61 |
| `region`, exactly; with the margin | 3.62%; 3.16% | 13,340; 13,012 | 98.97; 99.31 |
| `random`, median: exactly; with the margin | 38.6%; 38.1% | 6,986; 9,043 | 99.14; 99.34 |

Exactly. The margin buys a few tenths of a point at best, and on quiet satellites it has to go back, which doubles the deeds. Where orders do come
thick, asking ahead supplies the margin.

## Does asking ahead earn its place?
| waited, and fill | with | without |
|---|---|---|
| `crisis` | 1.5%, 99.6 | 15.9%, 99.8 |
| `crisis-tight` | 1.6%, 100.7 | 54.6%, 102.5 |
| `region` | 3.6%, 99.0 | 16.0%, 100.7 |

Yes, for the waits, though it costs up to 1.8 points of fill, and we had expected it to add some. The forecast is that the last ten minutes' grants come
again. Five and twenty minutes made no consistent difference, and nor did believing two grants in place of four. One rule did matter: a narrow range that several
orders share is an overflight, and will be asked for again. Without it 12.3% of `crisis-narrow` waited, and with it 1.0%.

## The length of blocks
| imagers' blocks | `exact`: waited | `crisis`: waited, deeds | `crisis-tight`: waited | `random`: mean fill, median deeds |
|---|---|---|---|---|
| 10 s | 17.7% | 2.2%, 13,433 | 1.8% | 96.3, 8,166 |
| 20 s | 31.2% | 1.5%, 10,786 | 1.6% | 96.7, 6,986 |
| 60 s, and 180 s on relays (c3090e1) | 65.1% | 2.2%, 10,298 | 4.2% | 97.6, 4,412 |

Long blocks fill more of `random`, we think because long orders then fit on one side of a cut. They also double the narrow orders that wait, and
a cut-off nation's turn would no longer come within an overflight. Short ones suit `exact` alone. We keep 20 s.
