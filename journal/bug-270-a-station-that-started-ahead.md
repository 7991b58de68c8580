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
