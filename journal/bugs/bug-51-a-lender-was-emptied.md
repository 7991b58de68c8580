# Bug 51: one borrower could leave a lender no share to task

## How it showed
One borrower emptied its lenders of all 72 hours in 4 s. Its desks could do nearly the same with ordinary orders. A lender that was then cut off could place nothing.

## Cause
Every limit that a lender had by default could be lifted by something that the borrower said, such as a last call.

## Fix
The ledger keeps a floor as it makes the debit, so asks at several replicas can't race it (`ledger/floor.go`). In each hour, on the imagers together and on the relays together, it
keeps room for a quarter of the typical orders that the nation's share would hold, and for half beyond six hours, rounded down.
- It is counted in orders of every typical length, since scraps of seconds, or energy without seconds, are of no use.
- Only seconds count that the nation could use alone: after its lane, and after a contact over its own stations.
- Only its own share counts. A partner's gift could fall or go back, after the share had been lent in its place.
- If a loan with its margins would go below the floor, the lender gives just what the orders need, if it can.

## Tests
`TestABorrowerLeavesALenderAShareToTask`, `TestNoRaidLeavesANationLessThanItsFloor`, `TestAPartnersGiftDoesNotStandInForTheFloor`,
`TestACrisisCanHaveAllOfOneSatelliteAndAPersonCanGiveTheFloor` and `TestTheFloorWithholdsTheExtrasBeforeWhatAnOrderNeeds`.
Two trials borrowed more than a floor allows. `TestPartnersLendAndPassOnNews` now has four satellites, and `TestALoanIsSoughtFirstForTheOrderThatComesFirstInItsBatch` an hour for each.

## Cost
Where a kind has only one satellite, the floor holds back part of that very one. It [cost `crisis` no fill](bug-21-refusals-that-saved-messages.md#cost).
A count visits every satellite, so it is saved for two mission minutes. The ledger has a new record for it.

## Review
- **Broke, and mended:** a loan that had come back could not be lent again until the next count, so orders were refused above the floor. Deeds that come in now change
  the saved count too (`TestALoanThatHasComeBackCanBeLentAgainAtOnce`, which also shows that taking and returning wins no room).
- **Read, and nothing found:** several borrowers lower one count, in the ledger, and a partner's gift repays only its own loans.
- **It rests on other bugs:** a loan that was given back counts as kept, so a liar's false return (bug 49), or one that falls with a revocation (bug 44), can leave less than the floor.
- **Changed tests:** the two trials and the fixture of `lending` only gained room above the floor, and assert what they did. They are as strict.
