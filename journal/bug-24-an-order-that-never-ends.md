# Bug 24: a sealed order never ended

## How it showed
An order whose satellite was never heard again was still `sealed` or `on_board` 60 days after its window. So was one that
its nation could not send or ask after, being halted or without its key.

## Cause
Only a receipt could end a sealed order.

## Fix
Seven days after its window the ledger gives the order up: it ends `expired no_record`, which says that it may have run. The order remembers
that this was not the satellite's word. So any receipt that would have ended it before still does, be it `executed`, `cancelled` or `expired` with a reason.

## Tests
`TestAnOrderEndsThoughItsSatelliteIsNeverHeardAgain` and `TestALateReceiptCorrectsAnOrderThatWasGivenUp`.

## Cost
`no_record` could change only to `executed`. Now one that the ledger gave by itself can change to any ending. An order that was given up is no longer
sent to ask after it, so if it never got on board it stays `no_record`. An order's record has one more field.

## Review
Nothing broke. The order's hour is a week past, so its quota can't be used again, and a receipt for an order that has been swept is ignored. Partners' mirrors take the
step from `expired` to `cancelled`. That a leap of the time gives up no order had no test, and now has `TestALeapOfTheTimeGivesUpNoOrder`.
The rewritten tests are stricter than the reproductions: they fix the day and the ending. P19 had been widened to any `no_record` and any receipt. It now allows another
ending than `executed` only where the nation gave the `no_record` by itself. The check `saved` was never widened.

One part is open: an order that was given up is never asked after, so `no_record` stays where the satellite could say `missed`. That is vague, and not false. To ask, the ledger would have to keep
ended orders in their lanes for as long as a satellite is silent. We have not tried that. `TestASatelliteIsAskedAfterAnOrderThatWasGivenUp` is expected to fail.
