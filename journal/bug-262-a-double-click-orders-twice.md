# Bug 262: a double click in the console placed two orders

## How it showed
A tester clicked "Order" twice, 160 ms apart. Three of six double clicks made two orders, and two of those were for a row that was never chosen.
The tester also read that a proposal that got no answer was shown as a plain failure.

## Cause
The guard lasted only until the answer came, some 10 ms. The order's panel then opened above the list, and moved another row under the pointer.

## Fix
The page drops every click after the first of a double click, and the repeats of a held Enter, on all links and buttons but those that turn a page (`dropRepeat` in `main.js`).
That covers the lab, votes and cancelling, and a double click on the panel's close button, which also moves the rows.
A proposal, vote, cancellation or lab control that fails without a 4xx now says that it may have taken effect.

## Tests
`TestADoubleClickOrAHeldKeyActsOnce` and `TestAnUnansweredProposalMayHaveTakenEffect`, in a browser, fail without it.

## Cost
None. The browser says what a double click is: two clicks that are further apart are still two orders.
