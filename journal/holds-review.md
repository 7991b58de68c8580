# A review of holds on a place

[Holds on a place](holds.md) were proposed by the review of [holds on quota](holds-on-quota.md), with one model. Their rulings and their freedom from circles were only argued.
This second review had no part in either design. It read `control`, `escrow` and the ledger at `4d35f13b`, wrote three more models, and counted races.

It found no way for a lender and one lying witness to get a thing granted by two honest nations, beyond the limits that the rules state. It did find a deadlock, and a way for a third nation to cost an acknowledged order.

## The design as it was proposed
1. A witness says yes if no other borrower holds the slot. 2. It then records only deeds that B names. 3. The hold ends once those are recorded, or on B's release.
4. B grants on L's signed deeds if a quorum's yeses show no rival, and then names them. They serve only the orders of that commit. 5. Those orders expire if B's mandate changes before the deeds count.

## What changed
| | counterexample | mend |
|---|---|---|
| 1 | **A circle, and nobody lies** (`NAMES_WITH_GRANT`). B and C each have an order that spans two lenders. B gets the hold at one, and C at the other. Each would name its deed only with the grant, and so waits for its other deed, which the other's hold bars. Only a timeout ends that. | Name at once (rule 10). The deeds serve the orders that were waiting then (11). |
| 2 | **One third nation costs an acknowledged order** (`BARE_QUORUM`). C says yes to B, as one of a bare quorum. C's own hold wins at the other witnesses, and C is cut off. B has granted, but its deed is one countersignature short until C is back. A liar can arrange that at will. | One yes more than a quorum (10). With one nation cut off, that takes all the other five. |
| 3 | **A used hold may never end** (`NO_LAST_WORD`). `pleader.plead` stops at a quorum, so a slow witness never records the named deed, and bars the slot. | A last word (12). |
| 4 | **A change of key would expire acknowledged orders,** which today it doesn't. And a new life's first word would release the holds of orders that it has from the copy (`FORGETS_ORDERS`). | A word follows from the open orders (12). That replaces two rules: the expiry, and the wait for each satellite's report. |
| 5 | **A repeated word could clear a slot** (`REFRESHES`). If a witness judges it afresh after a ruling, the hold seems to be under L's new mandate, while B has granted on the old yes. | A hold keeps its first mandate (3). |
| 6 | **A limit of 64 slots allows 160.** See below. | 8, across mandates (2). |
| 7 | **A witness can't keep a barred plea's call open.** Six would use up `pleasAtOnce`, and stop all L's deeds. So a plea and its word seldom share a commit, and a witness has three, not two. Read from the code. | Answer at once, and deliver later (step 5). |
| 8 | **Dropping one deed releases every ticket in its slot,** though another order may rest on a later deed there. The rule left that open. | A slot's deeds are dropped together, when no order needs any (12). |

Spin finds the five that are named in brackets, and the last state of each trail fits its story. The rest are argued.

Two guesses of this review were wrong. It first allowed one ticket in a slot, which is simpler, but the count of races below rules that out.
And it expected a circle if B names only its own deed, and not the pending one before it. Spin found none, since the hold ends first. B must name both, but for safety.

One thing got easier. The first plan kept direct delivery off until every nation had upgraded. But only a giver's old rule 8 is in the way, and only the giver can start a delivery.

## How often holds collide
A p99 of 100 ms needs under 1% of borrowed grants to take more than one round trip. A witness keeps a hold for about 86 ms, and another borrower's ask in that time loses.
These are from the asks of today's controller, in virtual time:

    go -C bench run ./lending crisis-many 1

| % of borrowed grants | wait for a loan | meet another holder | follow their own lost race | slow anyway | **any of the three** | the same, with one ticket in a slot |
|---|---|---|---|---|---|---|
| `exact`, seeds 1 to 5 | 99 | 0.05 to 0.21 | 0 | 0.43 to 0.57 | **0.48 to 0.77** | 0.48 to 0.88 |
| `crisis-many`, seeds 1 to 3 | 9.5 to 10.6 | 0.28 to 0.30 | 0.07 to 0.08 | 0.55 to 0.83 | **0.78, 0.85, 1.07** | 1.68 to 2.44 |
| `crisis`, seed 1 | 1.8 | 0.01 | 0.00 | 0.08 | **0.08** | 0.21 |

*Slow anyway* means that the grant took over 18 ms longer than one loan, as it does if it waits in the gap between asks, or asks twice. No grant met the limit of 8 slots.

**Taking the whole slot costs under 0.4%, which fits. But the sum has little room, and one seed of `crisis-many` is over.** Most of it is not of the holds' making, so look there first.

Real processes on `164d889` agree. There, 0.5% of loans on `exact` came within 130 ms of another nation's from the same lender and slot, and 6.5% of those that orders waited for on `crisis-many`.
Scaled to 86 ms, and to the tenth of grants that wait, those are 0.3% and 0.4%. At five times the rate of `exact` it was 1.3%, which scales to 0.9% and leaves no room.

This is a count, and no hold was placed. Asks were timed by loans of two round trips, with no jitter and no queue for a processor. A grant counts if any want that its nation sent for its hours meanwhile met an obstacle, which errs high.
A split of the witnesses, in which both borrowers lose, counts as one loss, and a slow fifth yes as none, which errs low.

## What one liar can block
Each witness counts a borrower's holds by itself, and a liar needn't hold the same slots at each. It withholds its own countersignature, so a hold at two of the other five blocks a slot.
A limit of *n* therefore lets it block 5*n*/2 slots of each lender, and 4*n* while a witness is away. For 64 that is 160 and 256, and for 8 it is 20 and 32, of 17,280 slots within the horizon.

| way to end it | why not |
|---|---|
| A revocation ends its holds | An honest nation may be revoked while it is cut off, with an order on a named deed. A lying lender then gives that second to another (`ENDS_ON_RULING`). The first order could never run, but both are acknowledged. |
| Holds expire, and B expires its order sooner | That rests a promise on two nations' clocks, which may be wrong. A liar would renew its holds. And a cut that outlasts the lease would cost orders that are days ahead. |
| L swears that it signed nothing | A witness can't tell that from a lie, and L's new life doesn't know. |
| L gives the liar what its hold asked for | The liar asks for what L hasn't got, and a witness has no book. |

So it is bounded, and not ended. After L refuses the liar, or the nations revoke it, no hold is added, and each is harmless once its hour is over. The liar's signed word is proof against it.

That is less than a liar can do today. It can borrow all that each lender has free on the hot satellites, down to the floor across the fleet, and a revocation freezes that too.
A hold leaves the lender its quota, but for one barred deed. What is new is that it also stops gifts and returns there, and that it keeps a lender's new life off those slots.

## What was searched
    BOREAL_LONG=1 go test ./spec -run TestHoldsOnAPlace -v -all-searches

That makes 37 searches, of which 26 are of the three new models. CI makes 19 of those, in 15 processor seconds.
These are the ones in which the model holds. Each is exhaustive, with Spin 6.5.2.

| model | case | states | in CI |
|---|---|---|---|
| `holds_place.pml` | a lying lender and witness, three tickets | 2,381,355 | yes |
| | two witnesses forget as well | 8,283,810 | |
| `holds_place_lender.pml` | L's mandate ends, and one witness lies | 66,365 | yes |
| | two witnesses forget as well | 512,614 | |
| `holds_place_borrower.pml` | a lying lender and witness, and B has a new leader or key | 12,303 | yes |
| | B has a new life; a thief has its old key | 20,191; 23,841 | yes |
| `holds_place_waits.pml` | one lender with three witnesses | 559,587 | yes |
| | and a borrower that is a witness is cut off for good | 583,341 | yes |
| | two lenders, each with one witness | 1,801,349 | |

The other 27 must fail, and do, at the assertion that each names: 19 planted mistakes, 3 limits of the design, and 5 `REACH` checks, which show that a model's interesting states occur.

## Not modelled
- The models are separate. None has a ruling on both parties, two rulings, or a ruling among waits. A ruling is taken as given, without votes, rolls or mandates that differ by satellite.
- The models of safety have single deeds, with a bare quorum of yeses. For a chain, each named deed is argued to be such a case. That rests on rule 5, which ends a hold only when all are recorded.
- Only `holds_place.pml` has two tickets of one borrower open at once, and it has no ruling.
- The waits have two borrowers, one ticket each at a lender, no liar, and three witnesses, or one if there are two lenders. Nothing shows that a barred plea gets its turn among endless holds.
- Funding, the copy of the page, sealing, the limits of 8 and 16, and nations of different releases.
- The mends above were made by this review, and have had no other reader.
