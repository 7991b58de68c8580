# Bug 225: the console's timeline left out an order that ran while it was not looking

## How it showed
A tester had the Satellite page open on a fixed span, killed its replica, and ran an order through the other two. When the replica was back the page had no alarm and no such order.

## Cause
The page read ended orders again only if the span had moved, or an order that it had seen waiting had gone. A hidden tab missed orders likewise,
and a `no_record` that was corrected stayed as it was.

## Fix
It also reads them again once they are 10 s old (`orderReader` in `console/static/satellite.js`).

## Tests
`TestATimelineGetsAnOrderThatRanWhileItWasNotLooking`, in a browser.

## Cost
An open Satellite page makes two more searches every 10 s.

## Review
The tester's case passes in Chromium on real processes, and the test fails without the fix.
