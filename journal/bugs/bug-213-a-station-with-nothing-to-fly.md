# Bug 213: partners counted on a station that had lost its contacts with its disk

## How it showed
A reviewer read it in [bug 198](bug-198-stations-told-only-six-hours.md). With real processes, two nations of three were killed and their stations wiped. The third sent 18 orders that were due within 70 minutes, and 5 were accepted and then `missed`.
With the fix none was: 9 ran, and 9 were refused `no_pass` at once. With no deadline all 18 ran either way, since its own station saw each satellite in time.

## Cause
Only its own nation tells a station its contacts. Without them it flew nothing, but it answered partners, and they grant on any station that answers.

## Fix
A heartbeat says that the station is *blank* if it has no contact to fly and its own nation is not attached. A partner's leader counts that time as silence, for grants and for the doubt of
[bug 145](bug-145-a-station-that-is-silent-for-a-moment.md). The line stays up, so the station counts again as soon as its nation is back.

Taking contacts from partners' bookings would keep those passes, but would let any partner point the antennas.

## Tests
`TestNoGrantCountsOnAStationThatHasNoContactsAndNobodyToTellIt` has a real station, and fails without it.

## Cost
One flag in a heartbeat. Such a station is listed as unreachable. Orders that were granted before the loss go up by other contacts, if there are any, as when a station dies.

## Review
The test fails without the fix. With real processes and wiped stations, 3 of 18 urgent orders were refused, and the other 15 ran. With the disks left alone all 18 ran.

**Broke, and mended:** a station with an old disk counted for every published contact, while it had any left. With disks of 48 hours, all 18 were accepted and one did not run, in both of two runs.
While its nation is away, a station now says when its last contact starts, and no grant counts on a later one (`countsOn`). That order is then refused `no_pass`, and the other 17 run.
`TestNoGrantCountsOnAContactThatAStationsOldDiskLacks` fails without that.

It says so only 3 s after its start, since its nation may be about to call, and a refusal is final. Grants in those seconds are as those before a cut is noticed.
The heartbeat, the tick and the totals each have a new field, and the ledger's version rose.

## Second review
The test fails without the mend. Nothing tested the 3 s, and `TestAStationNamesItsLastContactOnlyOnceItsNationHasHadTimeToCall` now does.
With real processes and sound disks, two nations of three were killed and restarted three times. All 810 orders of the third were accepted, with windows from now to 49 hours away, and its replicas listed the same orders.
By reading, a station that lies takes away only its own contacts, as it could by silence, though with no doubt first. It adds no tick, and at most ten bytes to each.

**Broke, and mended:** a new leader's first tick forgot the last contacts. In each of four elections, 5 to 8 orders were accepted on contacts that the station lacked. Now none is.
A leader keeps them until it hears the station, unless over 5 s have passed since the ledger's last batch, since old ones would refuse sound orders. After such a gap one tick's grants can still count on those contacts.
`TestANewLeaderKeepsAStationsLastContactUnlessThatIsOldNews` fails without that.

## Review of that mend
By the code alone; its test fails without it. The gap is five notices, which at real speed is 25 s and not 5.
If a desk's batch is applied between an election and the leader's first look, a long outage looks like a short one. Old last contacts then stand until the station is heard, and might refuse a sound order. That was not shown.
A test has since shown it, and it is fixed as [bug 244](bug-244-old-news-of-stations.md). The gap is now 2.5 s.
