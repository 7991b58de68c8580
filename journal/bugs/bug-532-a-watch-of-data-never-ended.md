# Bug 532: `order watch --data` never ended once the data was `unknown`

Fixed. Found by a model that tested the API's doors.

## How it showed
A satellite died with an order's data on board. After the recorder's retention a read said `no_news`, but the command went on waiting.

## Cause
`no_news`, `overdue` and `satellite_silent` are worked out when an order is shown. Its record doesn't change, so they made no event.

## The fix
A watch of one order works them out again at each heartbeat, and sends the order if one has changed. Polling in the command would have left other clients waiting.
A watch of many orders keeps none of them, and still sends only changes of their records.

## Cost
Two views of the order a second, for each such watch.

## Test
`TestAWatchOfOneOrderTellsWhatComesWithTimeAlone`.
