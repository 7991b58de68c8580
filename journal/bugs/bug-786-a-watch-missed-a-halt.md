# Bug 786: a watch stayed open across a halt

A model that tested the operator's tools found it.

## How it showed
An order was refused as retryable, and its nation then halted. A read said `expired`, `no_record` and `ran: unknown`. An open watch stayed alive, and its last word was `refused`.

## Cause
A halt changes how orders are shown, but not their records. A watch follows the records.

## Fix
Every watch ends when the ledger halts, is replaced, or begins a new life. Its reader then reads again, as after any other end. It costs nothing else.

## Test
`TestAWatchEndsAsItsNationHalts`.
