# Bug 515: a granted order's proof outgrows its last contact (mostly fixed)

A model found it by reading the limits and `ledger/promises.go`. Room on the uplink is checked only as an order is granted (`provable`), and three things could use more afterwards.
The order was then still on the ground after its last contact. The tests take over 50 deeds, and send only the nation's own share of one contact. It has not been seen on real processes.

| cause | fix | test |
|---|---|---|
| Orders were proved jointly, so one's deed could stand in for another's. After a cancellation, the rest could need a long chain. | A grant counts on the proof in which each order picks its own credits (`SeparateProofs`). That never grows as orders drop out. A segment has the joint proof if that fits, and otherwise this one. | `TestACancellationMakesNoOtherOrdersProofGrow`, `TestACancellationDoesNotBringBackAnEarlierOrdersLongProof` |
| A ruling's certificate goes up first, in the same share. `crowded` even left out those that were known. | Grants leave room for the known ones, and for about two more (`grantableBytes`). | `TestARulingTakesNoGrantedOrdersRoomInTheLastContact`, `TestARevocationAndAReinstatementFitBesideAFullLastContact` |
| A promised deed is not in the book, so a later grant left no room for it. | No order is granted on one [any more](bug-584-a-grant-on-a-promise.md). Beside one of ledger 42's, a grant leaves the most that its deeds can need. | `TestAPromisedLoanKeepsItsRoomInTheLastContact` |

**Cost.** Among seven nations, 2,560 bytes of each share, or 28 commands. That is about 1% at 32 kbit/s, and an eighth on the thinnest uplinks.
An order whose energy could be proved cheaply only by another order's deed gets a later window, or `no_pass`.

**Not taken.** To have each order store the deeds that it was granted on would refuse fewer, but adds a list to every record.

**Still open.** Any number of rulings can come between a grant and its last contact, and a contact is finite. So either a certificate waits, and the satellite may run a revoked nation's order, or a command does.
No reserve ends that. `TestManyRulingsTakeNoGrantedOrdersRoomInTheLastContact` is expected to fail.

A reply's first 4 kB of certificates [no longer take the share](bug-1240-two-seeds.md). We did not do that for a booked segment: a plan's shares add up to the whole contact, so it has no allowance to charge them to.
Where the contact has room to spare, the larger booking already carries both. So what is left needs a contact that the other owners fill too, or over a fifth of one.
