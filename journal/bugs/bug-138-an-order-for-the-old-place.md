# Bug 138: the console ordered another place than the one in its form

## How it showed
A tester of the clients suspected it, and the review of bugs 115 to 119 showed it in Chromium, with no fault. The latitude was changed from 80 to 79, and Order was pressed without Search. The order was for 80.

## Cause
An order took its amounts from the form, but its place from the last search. A change in the form refreshed the rows, still for the old place.

## Fix
A change of the coordinates picks that place, as Search does, and the old rows go at once.

## Tests
A step of `TestShift`: "an order is for the place in the form, though Search wasn't pressed".

## Cost
None.

## Review
Nothing broke, in Chromium. We clicked Order with the mouse straight after typing a latitude, and again after changing it while another field was invalid. Each time the old rows went, and that click ordered nothing.
The next click ordered the place in the form.
