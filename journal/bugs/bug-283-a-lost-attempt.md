# Bug 283: an old ledger said that a retryable refusal never ran

## How it showed
An order was refused as retryable, a backup was taken, and its next attempt was granted and ran. The restored ledger, halted and then in a new life, showed the refusal with `ran: no`,
and advised another attempt. The same happened with an intact copy, if the grant was in the last second.

## Fix
A halted ledger shows every retryable refusal as `expired`, `no_record`, and a new life shows its former lives' so. That is what a queued order becomes, for the same reason.

| option | verdict |
|---|---|
| Rewrite the records as the life begins | It would read every ended order in one commit, and leave the halt wrong. |
| Keep `refused`, with `ran: unknown` | A desk that goes by the state would still try again, and `ran` would no longer follow from the ending. |
| **Change how it is shown** | Chosen. One serial says which refusals are in doubt, and the doubt ends if the newer disks are put back. |

## Tests
`TestAnOldLedgerDoesNotSayThatARetryableRefusalNeverRan` and `TestANewLifeDoubtsItsFormerLifesRefusalsAndNotItsOwn`.

## Cost
Most such refusals never had another attempt, and now look as if they might have run. A list by state still counts them as `refused`.
