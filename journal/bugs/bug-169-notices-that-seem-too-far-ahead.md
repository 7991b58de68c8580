# Bug 169: a nation whose time was behind dropped partners' deeds, timetables and votes for good

## How it showed
A tester froze a nation's machines for 100 hours, or started them with clocks that had stood still and mended those 3 s later. A gift to it was debited and never credited, it knew none of its partners' passes, it blamed them in incidents, and it refused orders `no_pass`.

## Cause
A ledger leaves out a notice that is more than a day beyond what an honest nation could publish, and the log moves on. It judged that by its own time, which was still the old one.

## Fix
A chunk with such a notice waits until its hour has come, or its own nation, asked after the chunk came, says that its hour is no later than ours (`awaitHour` in `node/time.go`). Only then is the notice left out.

## Tests
`TestANationThatIsBehindLosesNoDeedThatSeemsTooFarAhead`, `TestAMajorityThatIsBehindLosesNoTimetable` and `TestPartnersWhoseNoticesAreNotDueHoldUpNoOther`. The tester's case now holds, frozen and restarted.

## Cost
The deeds and timetables of a partner whose time is over two days ahead wait until their hour is near, or its time is mended. Then each such chunk takes up to 5 s more, and needs a direct link to that partner.
Its votes and certificates don't wait. No incident names it until it is mended.

## Review
The first fix asked a majority of the nations, and two cases on real processes broke that. Both hold now.
- Two nations of three were 100 hours behind, bore each other out, and knew none of the third's 105 passes. A liar that repeats our time would do as well.
- One nation was 60 hours ahead for six hours. Its partners rightly took it to be ahead, and dropped its furthest timetables. When it was set back, some of those were no longer too far ahead, so it never published them again. Partners lacked 11 of 96 passes.

The wait also held room that all partners' chunks share, so four such partners held up the rest. It now comes before that.
Votes that come while a nation is ahead still lapse there, as the guarantees say.

A tester then tried the second fix on real processes. Two nations of three were 60 hours, 100 hours and a year ahead, and were set back one after the other. One was 72 hours ahead while a partner was down.
Three days on, the partners' lists of passes matched their owners'. At 100 hours a partner that was down did not, which is bug 200. Votes that lapsed now come again (bug 199).
