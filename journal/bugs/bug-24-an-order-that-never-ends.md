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
`no_record` could change only to `executed`. Now one that the ledger gave by itself can change to any ending. An order's record has one more field.

## Review
Nothing broke. The order's hour is a week past, so its quota can't be used again, and a receipt for an order that has been swept is ignored. Partners' mirrors take the
step from `expired` to `cancelled`. That a leap of the time gives up no order had no test, and now has `TestALeapOfTheTimeGivesUpNoOrder`.
The rewritten tests are stricter than the reproductions: they fix the day and the ending. P19 had been widened to any `no_record` and any receipt. It now allows another
ending than `executed` only where the nation gave the `no_record` by itself. The check `saved` was never widened.

## Asking after it
The review found that an order that was given up was never asked after. If it had never got on board, it stayed `no_record` though the satellite could say `missed`.

It now leaves an enquiry (`ledger/enquiries.go`): its command, which segments repeat until the satellite answers or the order is forgotten. The satellite's rules are unchanged,
and it answers as it would on the sixth day. We did not keep such orders in their lanes, where they would fill memory for the whole retention and hold up the sweep.

Setting the time back ends all enquiries, and an order that was sealed before that leaves none. It may have run early under one boot, and the next would call it `missed`. So there `no_record` stays, and is true.

`TestASatelliteIsAskedAfterAnOrderThatWasGivenUp`, `TestManyOrdersThatWereGivenUpAreAllAskedAfterAndHoldUpNoNewOne`, `TestAnOrderThatRanIsNotReportedMissedWhenItIsAskedAfter` and
`TestAnOrderIsAskedAfterNoLongerOnceItIsForgottenOrTheTimeIsSetBack` all fail without it.

It costs a record of some 60 bytes for each order that is given up, and about 100 KiB of memory at most for each silent satellite. A segment has up to 1,024 enquiries, in room that orders
which can still run have left. The ledger has a new version.

## Review of the asking
Nothing broke. With real processes, three satellites were paused for over seven days, until their 30 orders were given up, and the nation was then restarted. The orders of the two that woke became `missed`,
whether or not they had got on board. Those of one that was restarted stayed `no_record`. The four tests fail if no enquiry is left, and the one that was expected to fail is otherwise unchanged.
Not tried: a revoked or restored nation that asks.
