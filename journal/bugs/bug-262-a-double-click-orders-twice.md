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

## Review
A reviewer sent real mouse events in Chromium to a real Accord. Six double clicks made six orders, each for the row chosen. One on the close button ordered nothing,
one on "Propose" asked once, and one on a link still followed it. The tests passed 20 times with the race detector.

The tester had also seen a row of "our quota" refused `no_pass`. That repeats, and is right: the last pass before that window had its cutoff 14 s after the founding,
and came too near for the notice between the search and the click. All three nations then list the row as `no_pass`, from the same second.
