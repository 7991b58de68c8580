# Bug 8: an acknowledged order was never sent up

## How it showed
A cut-off nation with one antenna sees some satellites once or twice in two days. It granted orders on the strength of such a
contact, eight hours before their windows, and then left them out of its segment: 43 of 43, with no fault.

## Cause
An order is sealed while it still has two contacts over the nation's own stations. Where the timetables had fewer than three
of those, `reach` fell back on sealing six hours ahead, which can be long after the last contact.

## Fix
With one or two own contacts left, every order on that satellite is sealed, since they may be the last before any window. With none, the
same rule counts partners' contacts. While a starting nation is still writing its timetables, it seals only as far as they go.

## Tests
`TestAnOrderGoesUpInItsOnlyContactHoweverEarlyThatIs` and `TestAnOrderIsSealedForItsLastChances`.

## Cost
On a satellite that the nation seldom sees, far orders are sealed earlier, so cancelling one needs the satellite's word. Nothing changes
where it has three contacts of its own in two days.

## Review
`reach` was read against own stations that are down, timetables that come late, and windows beyond the timetables. Nothing broke. Putting the six hours back, for
own contacts or for partners', fails a test. No existing test was changed.
