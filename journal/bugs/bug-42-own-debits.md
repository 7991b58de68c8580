# Bug 42: a ruling refunded a nation's own debit

## How it showed
A liar signed two deeds, of which an honest nation refused one and lent on the other. After a ruling against the liar, the honest nation held
again the seconds that it had lent, and it and its borrower both acknowledged orders on them.

## Cause
A deed that waited and was then refused stayed in the store. At a ruling the ledger threw its pages away and took the stored deeds in anew. The refused
deed now fell, which spared it all checks, so it took the other's place. The nation's own deeds, which rested on that other one, went back to waiting,
and a waiting deed debits nobody.

## Fix
A ruling no longer changes which deeds a book has. What was refused is deleted from the store, and what was applied stays applied: if its giver
no longer covers it, it falls. The ledger now judges its pages again in memory, as a satellite always did, and both restore a book in the same way at a start.
Sparing only the nation's own deeds would have kept the debit, but left them waiting for ever in every other book.

## Tests
`TestARulingNeverRefundsANationsOwnDebit`, which also compares a replica that restarts with one that doesn't.

## Cost
A ruling reads no deeds from the store. Refusing a deed that has waited reads its slot once, and that deed is no longer listed.

## Review
We compared by reading a book that is restored with one that is judged again, for deeds that wait, are refused or come after the ruling. Whether a deed is ready never depends on a ruling,
so both apply the same deeds in the same order. Nothing broke. The planted bug of the simulator and the helpers of the tests changed only in their calls.
