# Bug 125: a satellite's disk from an earlier charter halted every nation

## How it showed
A tester of the operator's tools started a new Accord, whose satellites kept their disks. Each nation halted at its first contact, since a satellite
had "seen order 18". After an overruling, 60 of 60 orders ended as `no_record`.

## Cause
A satellite's or station's disk named its format, but not its charter. So old order numbers, outcomes, deeds and bookings passed for the new Accord's.

## Fix
`logbook` labels the state with the charter's fingerprint. One with another fingerprint is renamed after it, and the process starts as with a lost disk.
It is not refused, because a satellite must heal by itself from any old disk.

## Tests
`TestASatelliteRemembersNothingOfAnotherAccord` and `TestAStationKeepsNoBookingOfAnotherAccord`.

## Cost
The disk formats are now `satellite 6` and `station 3`. A satellite that is started with a wrong charter, which also has its key, comes back in safe mode and
without its outcomes, unless someone renames the disk back.

## Review
Nothing broke, with real processes. A new Accord's four satellites and six stations all started from an old one's disks. All ten were set aside, no nation halted, and 60 of 60 orders ran.
By reading, the fingerprint leaves out addresses, so moving a machine costs no disk.
