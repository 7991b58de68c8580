# Bug 165: the console drew only the first page of a satellite's orders

## How it showed
A review of the fixes, by reading. With pages of two, a timeline then showed two of five orders, and no sign of the rest.

## Cause
The console's `list` ignored `next`. A page ends at its limit, at 512 KiB, or after so many records were searched.

## Fix
`list` follows `next` to the end, for orders, claims and passes alike. `first` does so until it has as many items as it asked for (`console/static/api.js`).

## Tests
`TestATimelineHasTheOrdersOfEveryPage`, in a browser.

## Cost
A busy satellite's timeline takes more requests.

## Review
Its test fails without it. By reading, each list that follows its pages to the end has a span of time, or is small. The timeline also ignored `unheard` ([bug 203](bug-203-a-timeline-that-lacks-orders.md)).
