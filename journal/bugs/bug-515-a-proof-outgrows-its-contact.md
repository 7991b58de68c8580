# Bug 515: a granted order's proof outgrows its last contact (open)

A model found it by reading the limits and `ledger/promises.go`. Room on the uplink is checked only as an order is granted (`provable`).
In each of these cases a granted order is still on the ground after its last contact:

| cause | expected to fail |
|---|---|
| A deed that brings one order's seconds also proves another's energy. Once the first is cancelled, `pickBudget` chooses by amount, and can take a deed that rests on a long chain. | `TestACancellationMakesNoOtherOrdersProofGrow` |
| A ruling's certificate goes up first, in the same share. | `TestARulingTakesNoGrantedOrdersRoomInTheLastContact` |
| A promised deed is not in the book, so a later grant leaves no room for it, or for those that it rests on. | `TestAPromisedLoanKeepsItsRoomInTheLastContact` |

Each passes with its trigger left out. They take over 50 deeds, and send only the nation's own share of one contact. An earlier contact or spare room would save the order, and it has not been seen on real processes.

**No fix has been tried.** A booking could keep the deeds that it was granted on, and count those that it awaits. A ruling needs room that no grant may take.
