# Bug 530: after a costlier imager was added, a retry got `id_reused`

Fixed. Found by a model that tested the API's doors.

## How it showed
An order for a place left its energy out, and got 800 J. The nations added an imager that needs 1,000 J. The very same request then got 422, and the advice to choose a new id, which would order twice.

## Cause
The API fills in an amount that is left out from the present fleet, and the ledger compared the filled-in requests.

## The fix
A request records whether each amount was given. `Request.SameOrder`, the one comparison behind every door, passes over an amount that both left out. A next attempt keeps that record,
since `NextAttempt` spells the amounts out. The error no longer advises a new id.

Earlier releases recorded nothing. Their amounts count as left out if they equal a default that the request has had at any time. The fleet only grows, so those can be worked out, and no migration is needed.

A digest of the body would have been simpler, but a retry may spell a default out, or come through another door.

## Cost
Six bytes in each order.

## Tests
`TestARetryIsTheSameOrderAfterACostlierImagerIsAdded`, for single orders, batches, STAPI and old records; `TestALateCopyIsTheSameOrderThoughTheNextAttemptSpelledItsDefaultsOut`.
