# Bug 525: data counted as down too soon

## How it showed
A model that tested satellites saw newer data logged as down before older, 94 times in two runs. By reading, it also found that data could count as down over a link to a paused station.

## Cause
Each link was credited with its whole length as it ended, so two that overlapped sent at twice the rate, and the second dated its data from before the first had finished.
And a link counted if it had not broken. One to a station that is paused or silently cut off doesn't break, so the recorder gave up data that nobody had.

## Fix
A link counts only from the end of the one before. As it signs off, the satellite asks the station to confirm, and keeps its data unless the answer comes before the contact is over.
A station says that it will answer as it opens the link, so a satellite and a station of different releases work as they did.

## Cost
Contacts that overlap bring down less. A contact ends with one more round trip, and if that is lost, its data waits for the next.

## Tests
`TestLinksThatOverlapShareOneTransmitter` and `TestDataStaysOnBoardUnlessTheStationConfirmsIt`.
