# Bug 730: two branches of a ledger could have the same hash

The model that built [the wait for the stations](bug-502-the-last-second.md) found it, in virtual time. It has not been seen on real processes.

## How it showed
Two sites of one nation, on copies of one disk, each granted a different order. The stations took one of them. The other site then started, did not halt, and confirmed its own order for the same window.

## Cause
An entry of the log of changes had only the batch's revision, its time and the orders' serials. Two branches that each saved their next order at the same mission time wrote the same entry.
The stations' head then seemed to cover an order that they had never seen. That is just what a snapshot of running machines is likely to do, since it wakes with the old clock.

## Fix
The proposer puts a random number into each batch, and the ledger copies it into the entry. A digest of the orders would have missed debits and countersignatures, whose entries are empty.

## Cost
10 bytes in each batch and each entry.

## Test
`TestALedgerThatHaltsVouchesForNothingThatItsStationsNeverTook` failed 6 times of 6 without the number.
