# Where fill is lost in `world`, and early in a crisis

Unless a drill is named, figures are single runs of `bench/lending`. Its `world-tenth` is ten minutes of `world` with 36 nations, 500 satellites, and the first six hours of the history. It has the cuts and dead stations, but no dead leader and no shortage of cores.

## `timetable_pending` is the nation that has been away for 72 hours

[`world` 9721](the-world-after-the-six-causes.md) had 4,030 such refusals, or 3.8% of its orders. The model has 3.0%, and nineteen in twenty name the timetable of that one nation.
Timetables run two days ahead, so nobody knows its contacts. Any order that has no pass in time might have had one of those, so its refusal is not final, and names what is missing. The rest are that nation's own orders.

The reference refuses nearly all of them too, and they cost 0.1 points of fill. So the answer is true, and we left it. The same reason also hides an order whose [proof is too long](proofs-among-many.md), since an unknown contact might have room.

## Floors

| fill: overall, hot, worst nation | as it was | with no floor |
|---|---|---|
| `world-tenth` 9721 | 96.6, 97.1, 85.2 | 101.2, 100.8, 95.5 |
| `random` 9881, to second 5,000 | 93.9, 94.1, 90.9 | 97.3, 97.0, 95.7 |
| `random` 9882, likewise | 86.7, 89.8, 86.7 | 97.0, 97.9, 97.1 |

One crisis of seed 9721 has three nations plan exact seconds on nearly every relay, for one hour. They ask for under a third of its seconds, but touch nearly every block, and a lender must keep a quarter of its whole blocks.
The worst nations are two of those three. In 9882 the reference uses all of the relays' energy, and we use three quarters. The reference keeps no floor, so **the targets of 97 and 95% can't be met on such seeds while lenders keep one.**

The model loses 3.4 points where the drill lost 9.2. We have not explained the rest, nor the drill's needless refusals, since its record is gone. In its first run two thirds of those were `partner_unreachable`, on machines that were short of cores.

## A crisis in service

`crisis` 9736 with `--in-service` filled 93% of the hot satellites. But that drill stopped at second 3,000, and all of the loss is in the hour in which the crisis begins.

| seconds granted on the twelve hot satellites | hour 0 | 1 | 2 | 3 | 4 | hot fill |
|---|---|---|---|---|---|---|
| the reference | 8,489 | 15,072 | 15,092 | 15,112 | 1,340 | |
| the model, with no distances inside a nation | 5,013 | 15,081 | 15,096 | 15,112 | 2,473 | 95.8 |
| a drill in service, on eight shared cores | 3,918 | 14,945 | 14,936 | 15,020 | 2,575 | 93.2 |

- **Two partners' contacts.** Once only one partner's station could take an order up in time, the next `now` order goes after a later contact, and the lane passes the rest of the hour. With any one contact trusted, the model fills 98.6%. That rule is a guarantee, so it stays.
- **The first orders take the nation's own blocks,** 140 s apart, until the lane is ten minutes late or a guess has brought loans. In service a loan takes three times as long, which at 60 times the real speed is some 25 mission seconds. We think that this is most of the other 2.6 points, and did not show it.

The same drill to second 7,200 filled 98.2, 96.3 and 96.3%, though its cores were full and thousands of orders waited. So the loss thins out as a crisis goes on, but the hot target of 97% was not shown.

## A day's plan, sent singly

A plan that comes in batches, or has ranges of over 12 hours, already set off no borrowing. One with hourly ranges, sent an order at a time, did: the forecast expects its latest orders again, for the same hours.
Now an order that can't start for three hours is not told to the forecast until half of that hour's share is used.

| deeds for 35,200 orders over 22 hours, all within the share | before | with three hours | with two |
|---|---|---|---|
| `in_turn`, hour by hour | 3,204 | 2,400 | 1,200 |
| `now`, hour by hour | 1,852 | 1,052 | 252 |
| `in_turn`, satellite by satellite | 9,932 | 2,400 | 1,200 |

With two hours, the fill of `crisis` 9883 did not fall. But the forecast's own tests stage their crises three hours ahead, and we kept what they demand. The plan's first hours look just like a crisis, and still borrow.

## Own grants in `long-ranges`

Their p99 is a loan's wait because just over 1% of them wait, 1.4% in seed 9880. Most belong to the nations that are not hungry, which seem to ask for their own lent share back. That is the price of the 99% fill, and bug 986 stays open.

## A blanket with hourly deadlines

It [still shuts a partner out](the-home-half.md) on two seeds of five, through its orders for the first two hours. When those come, they are just like a crisis's, and a grant is firm.
So any rule that keeps their seconds for a partner refuses the same orders when no partner comes. The rules that were tried cost `physical` 0.8 points, and we found none that is free.
