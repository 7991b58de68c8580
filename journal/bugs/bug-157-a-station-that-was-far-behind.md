# Bug 157: A station that started far behind lost the bookings that came before its clock was set

## How it showed
A review of the lines to stations found it. A station starts with its clock a year behind. One owner calls and books, and then a second, whose word sets the clock.
The first owner's booking was gone, and it did not know. The same went for the timetables of the station's own nation, and so for every contact of up to six hours.

## Cause
A station turns down, without a word, what is over a day beyond the horizon by its own clock. It made owners send everything again only when its clock was set back.

## Fix
When its clock is set forward, it hangs up on each owner whose message it has turned down on that line. A new line is sent everything.

## Tests
`TestAStationThatWasFarBehindAsksAgainForWhatItTurnedDown`.

## Cost
One more call from such an owner.

## Review
On real processes four stations started with empty disks, two a year behind and two a year ahead, and heard only a partner. It granted eight orders, its own stations were killed, and the other nations came back.
All eight ran, and the four stations flew all 55 of their contacts. The test fails without the fix.

A tester found this bug too, independently: with clocks 30 days behind and a short stall at the start, 9 of 84 stations flew nothing. With the fix none of 28 did, and all 994 orders ran.
