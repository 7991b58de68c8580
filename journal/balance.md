# Who owes whom

**The problem.** Nations lend with nobody deciding on it. `boreal deeds` listed single deeds, and `/v1/loans` summed one page of those for hours to come. Nothing set a nation's use beside its share, or reached into the past.

| option | for | against |
|---|---|---|
| Running totals in the ledger | Any span at once | A new record and a migration, and a write on every order's path |
| The book, as `quota` reads it | Exact holdings | It forgets past hours, and orders wait while it is read |
| **Sum on request, from disk** | No new state, and it covers what older releases stored | The time grows with the nation's own orders, and with the deeds |

Only the last was built. The mirror already has each partner's use by hour and satellite. The nation's own use comes from its orders, by the mirror's rule, and a test compares the two in every hour.
The ledger's lock is held only to read its state and two times. Each 250,000 records get a new view of the store, since an open view keeps a replica from taking a snapshot.

Whole commands, three runs each, with 7 nations of one replica and 240 satellites on 12 cores, and data in memory:

| open orders | at their owner, ms | at a partner, ms |
|---|---|---|
| 100 | 22 to 25 | |
| 100,000 | 130 to 168 | 21 to 26 |

Both gave the same figures. Ended orders cost a lookup each, and were not timed. A month of the brief's traffic is four million for a nation, so it may meet the limit of 20 s. Totals by day would be the next step.

**Choices**
- A share is the charter's proportion, not the blocks as dealt. Walking those would take about a billion steps for a month of 5,000 satellites.
- A deed counts from its debit, in the hour whose quota it moves. So the nets add up to zero, and match the list of deeds.
- Hours past the retention are left out, since a share with no use beside it would mislead. No record says when a satellite was added, so the answer says how many there are.

## What a desk's trial found
- 1,100 routine orders for places over three days, on 12 satellites: the command gave up after 15 s with no answer. Their loans came one after another, and a batch is answered whole.
  Smaller batches would lose the loans that are sought together. So the command now finds how far its batch has got, by a binary search each second, and waits while that rises. The file then took 18 s, and 757 were granted; the rest were `behind_lane`.
- 20 urgent orders then all got the very second that a dry run had shown on the empty fleet, and no routine window changed.
- Of 174 variants of a sheet, of points and of an area, none was misread. Those that were refused had a message.
