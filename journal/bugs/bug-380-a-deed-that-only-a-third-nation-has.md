# Bug 380: a deed counted at a third nation, and stayed pending at its giver

## How it showed
Three of 20,000 simulator seeds broke `books_agree` at `a16cec8c`: 54000646, 54007192 and 55003029. Each had three nations, and the same story:

1. A giver pleads for a deed. The witnesses deliver their countersignatures to the receiver, but the giver doesn't get them all.
2. The receiver's log says that the deed has arrived, so the third nation fetches it, as it has since [bug 302](bug-302-a-deed-that-only-its-receiver-has.md).
3. The receiver is restored from a backup, and halts. It no longer has the deed, and as a witness it signs nothing again.

The giver asked only the receiver for the countersignatures. So it called the deed pending for good, and never published it.
Nothing was held twice, since a pending deed is debited. But the giver's lists were untrue, and it lent no more of that hour.

## Options
| | |
|---|---|
| Let the check pass such a deed | The giver would still be wrong, with the proof one call away. |
| A witness that has the whole deed answers a plea with it | No further calls, but a new field. And a revoked giver doesn't plead. |
| Ask every partner once the receiver's word has come | That word is in the part of the log that was lost, so the giver may never get it. |
| **That, and always ask the receiver and the witnesses for a deed that is stuck** | Chosen. |

A deed is stuck once it has stalled, or if it can't be pleaded for. A partner's answer to a fetch now has the asker's own deeds.
One of ledger 42 or earlier sends those only if it received them.

## Three faults of the first fix
- It took only deeds of hours that the book still had, as the fetch from the receiver always had. So a giver that was cut off for longer stayed wrong.
  The auditor had [an excuse](bug-357-lost-pleas-and-lost-answers.md) that covered this. The giver now fetches for any hour that it keeps, and the excuse is gone.
- These calls are mostly in vain, and shared their queue and its rests with the fetches that orders may wait for. They now have their own.
- A halted nation asked too, and was sent the deeds that it had lost, again and again. In one simulated run of nine nations that came to 214,000 deeds in vain. It now asks for none.

## Cost
None while deeds get their quorum. While any is stuck, each of those partners gets at most four small calls in 5 s. For a deed that nobody ever signs, that lasts as long as history is kept.

## Tests
`TestAGiverGetsItsDeedFromAThirdNationOnceTheReceiverHasLostIt` has the ledger's part, and `TestALenderFetchesItsPendingDeedFromAThirdNation` real nodes in virtual time.
The new calls give every seed another run. So we replayed the three at `a16cec8c` with the fix switched on only as the books are first compared. All three passed.
Seed 61001370 at `81230220` had the same books.
