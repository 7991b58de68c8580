# Proofs among many nations

**The problem.** A grant must fit its owner's part of its last contact, with every deed that it rests on. Among 32 equal nations that part is some 55 kB, or 135 deeds, and a hot hour had 110 to 260.
Orders then borrowed windows that the ledger turned down, up to eight each, and every try lengthened the next proofs. With ten times the uplink, `wide` 9880 gained 8 points of hot fill, so that was the cause.

All figures are single runs of `bench/lending`. It has no satellites, so no deed is ever on board already, and its proofs are longer than real ones.

## Fewer deeds

We listed one hot hour's deeds. Nearly half moved only cushions: a last call took one, a borrower refilled it, and another borrower's last call took it again. Each lender's fourth block, kept for its cushion, followed in a deed of its own.

| `wide` 9880, to second 3,000 | fill: overall, hot, worst nation | own grants that waited | deeds |
|---|---|---|---|
| as it was, but passing over long chains in the first ask | 95.2, 91.1, 87.0 | 1.8% | 3,294 |
| all blocks in the first deed | 96.0, 92.4, 87.7 | 0.8% | 3,214 |
| no refills, or none while another nation borrows | 97.5, 95.3, 88.7 | 1.7% | 2,978 |
| no refills, and all blocks | 97.7, 95.7, 91.4 | 0.8% | 2,858 |
| no cushion | 97.9, 96.1, 90.4 | 2.8% | 2,841 |
| **no cushion, and all blocks** | 98.3, 96.9, 91.8 | 1.1% | 2,326 |
| as it was, with ten times the uplink | 98.2, 96.7, 93.9 | 1.4% | 3,082 |

So a share under three cushions now keeps none, where it kept a third of itself. Among up to 13 equal nations nothing changes. A larger least loan on top gained nothing.

**A wrong guess** was that cushions would still pay with a single borrower. With the three hungry nations of `large` 9881 made one, fill went from 94.9, 89.5, 88.2 to 97.7, 95.2, 94.9 without them, and own grants that waited from 2.3% to 1.2%.

## Knowing a proof's size

The borrower has each lender's chain in its book. So it adds that to what the contact must carry already, and passes over the lenders that would not fit. If that leaves no window, it tries one such loan, since the estimate is no proof, and then answers `search_incomplete`.
It costs nothing while all the hour's deeds would fit.

| | fill | asks | p99 of refusals, ms | orders over 0.5 s |
|---|---|---|---|---|
| `wide` 9880 to second 5,000, before | 94.9, 88.9, 85.0 | 7,024 | 128 | 83 |
| such lenders are only asked last | 95.5, 90.2, 86.9 | 6,301 | 128 | 62 |
| that, and no cushions | 98.2, 96.0, 91.7 | 4,230 | 2 | 24 |
| **no cushions, and such lenders are passed over** | 98.3, 96.2, 93.1 | 3,212 | 2 | 1 |
| `large` 9881 at the size of `wide`, to second 4,000, before | 96.7, 93.2, 90.6 | 11,001 | 804 | 195 |
| asked last, and no cushions | 98.1, 96.1, 94.8 | 6,369 | 210 | 93 |
| **passed over, and no cushions** | 98.3, 96.4, 94.8 | 3,076 | 128 | 8 |

The borrowed grants' p99 in the latter rose from 164 ms to 206. `crisis-unequal` 9880, where two shares lose their cushions, did not change.

These runs are touchy. After other changes to lending, none of which we could blame, `wide` 9880 had 97.5, 94.5, 92.7, and `large` 9881 had 98.1, 96.1, 94.3.

## A plan that comes an order at a time

The worst nation of `world-tenth` 9880 is small, and orders exact seconds all through one hour, one a second. Each took a deed, and after a third of the hour none fitted.
So once an hour's deeds take a quarter of the nation's part of a contact, such an order asks for its lender's whole hour. That nation's fill went from 81.0% to 85.7%. Seeds 9721 and 9882 moved by 0.3 points or less.

Our first try did so for any order, and beside other borrowers. They took whole hours from each other, and the hot fill of `wide` 9880 fell to 55%. It is the commit "Try borrowing a lender's whole hour once deeds crowd the uplink".

## On real processes

One drill of 32 nations with one replica each, on eight shared cores, starved from its 60th second and broke three promises about time, so it proves nothing. It had 27 needless `no_pass` among 4,147 orders, so long proofs seem not to be only the model's.

Bugs 515 and 981 are as they were, though fewer deeds put the second further off.
