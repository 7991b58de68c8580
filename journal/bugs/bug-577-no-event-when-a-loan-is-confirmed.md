# Bug 577: a watch sent no event when an order's loan was confirmed

Fixed. Found by a model that tested the clients.

## How it showed
An order was granted on a promised loan. Reads soon showed it without `awaits_loans_from`, but a watch's last event kept that field until the order's next step, hours later.

## Cause
`redeemPromises` saved the order without listing it among the batch's changes.

## The fix
It lists it. The cost is that such an order goes to the nation's copy once more, and counts once more towards the throttle on grants.

## Test
`TestWatchersAreToldWhenALoanIsConfirmed`.
