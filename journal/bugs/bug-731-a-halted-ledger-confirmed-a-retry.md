# Bug 731: a halted ledger confirmed what its stations never took

The model that built [the wait for the stations](bug-502-the-last-second.md) found it in its own first version, which was never released.

## How it showed
A site that reached no station granted one order and cancelled another, and answered both with 503. Another site of the nation went on meanwhile. The first halted when it heard its stations again.
The desk's retries then got 201 `accepted` and 200 `cancelled`, though the other site had granted that window, and might send up the cancelled order.

## Cause
A halted ledger sends no copy, so it can't wait for one. And it repeated the answer of any order that it had.

## Fix
As it halts, the ledger lists the orders that have changed since the position that its leader last reported at most stations (`ledger/unconfirmed.go`). A retry of one gets 503 `halted`, and a read shows it as `unknown`, until the copy bears it out.
A new life takes such a grant for sealed, like any other. It turns such an ending into `no_record`, which the satellite's receipt can still correct.

## Cost
That report is up to a tick old. So a halted nation that reaches no keeper also doubts the orders of its last tenth of a second.

## Test
`TestALedgerThatHaltsVouchesForNothingThatItsStationsNeverTook`.
