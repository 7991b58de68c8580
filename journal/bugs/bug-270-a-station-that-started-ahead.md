# Bug 270: a station that started with its clock ahead forgot its next contacts

## How it showed
A tester found it by reading, and a test then showed it. A station restarts with its clock ahead, while its nation is down. Partners set its clock right.
But it flies none of the contacts in between. If it has later ones, partners can't tell, and grant orders that then expire.

## Cause
It drops the contacts that seem over. When its clock is set back it has everything sent again, but only its own nation sends timetables.

## Fix
It remembers the contacts that were on its disk, and takes them up again when its clock is set back (`SetBack` in `station/planner.go`). A new timetable for an hour replaces them.

## Tests
`TestAStationThatStartedAheadStillFliesTheContactsOnItsDisk` fails without it. `TestSettingTheClockBackRevivesNoContactThatWasWithdrawn` holds the limit.

## Cost
A list of the disk's contacts in memory. Until the clock is set right they are only there, so a second restart in that time still loses them, as an old disk would.

## Review
Nothing broke. The first test fails without the fix, and both passed 20 times under the race detector.
With processes, under load, a nation was killed and its four stations restarted four hours ahead. One restarted again after its clock was set. Before the fix they flew no contact while the nation was down, and now they flew 31.
None of those was flown twice, and the promise check held. By the code, a contact that is taken up again can at worst repeat segments, which a satellite ignores.

Also by the code, bookings are not taken up again. A station that starts over two hours ahead drops those that seem long past, so an owner that is down misses those passes, as with an empty disk.
