# Bug 281: an order that was superseded during a halt ended as `no_record`

## How it showed
In the scenario `disaster`, seed 6103, nine orders of a former life ended with `ran: unknown`, for good. Their satellite had never restarted, and had logged each as `superseded`.
Three of them later got a lane number and the line "Its turn came".

## Cause
A partner took the ruling up, and the satellite's report came 36 mission seconds before the new life began. A halted ledger believes no receipt that says an order won't run,
since it can't know which boots were sent the order. It wrote `no_record` instead, and nothing asked again. An order that may have run keeps its window, and so its turn came.

## Fix
A halted ledger passes over such a receipt, whatever its reason, and the order stays open. The new life asks after every open order, and the satellite answers again.
To believe `superseded` at once would have mended only this one reason.

## Tests
`TestAnOrderThatIsSupersededDuringAHaltEndsSoInTheNewLife` fails without it, on both counts.

## Cost
While the halt lasts, an order that its satellite has dropped shows as `sealed` or `on_board`, until it is given up a week after its window.
