# Bug 198: a nation's stations flew nothing once its control had been down for seven hours

## How it showed
A tester killed the replicas of two nations of three, and left their stations up. From the eighth hour those flew 0 of the 37 contacts that the third nation listed as reachable. Of its 90 orders, 5 expired `missed`.

## Cause
Partners get 48 hours of timetable, and grant on any station that answers. The stations themselves were told only six.

## Fix
Stations are told all 48, and take them whatever the charter's horizon is.

## Tests
`TestAStationTakesEveryTimetableThatIsPublished`. In the tester's case all 37 contacts were flown, and all 90 orders ran.

## Cost
A station keeps seven times as many contacts, and each new line from its own nation is sent as many. That was not measured.
By the code, a station that loses its disk while its nation is down still answers partners and flies nothing. That became [bug 213](bug-213-a-station-with-nothing-to-fly.md).

## Review
With 60 stations and 240 satellites, a station's memory was 33 MB against 32 MB before, and its disk 0.4 MB against 0.2 MB. The stations used a tenth more CPU in their first 45 s, and the Accord was ready after 8 s either way. That is one run of each.
The tester's case held again. The test fails without either half of the fix. By the code, a station whose clock is set back is sent all 48 hours again.
