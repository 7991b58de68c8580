# Bug 169: a nation whose time was behind dropped partners' deeds, timetables and votes for good

## How it showed
A tester froze a nation's machines for 100 hours, or started them with clocks that had stood still and mended those 3 s later. A gift to it was debited and never credited, it knew none of its partners' passes, it blamed them in incidents, and it refused orders `no_pass`.

## Cause
A ledger leaves out a notice that is more than a day beyond what an honest nation could publish, and the log moves on. It judged that by its own time, which was still the old one.

## Fix
A chunk with such a notice waits until its hour has come, or a majority of the nations, asked after the chunk came, go by this nation's time (`awaitHour` in `node/time.go`). Only then is the notice left out.
If a majority of the nations are all more than a day behind, they still drop it.

## Tests
`TestANationThatIsBehindLosesNoDeedThatSeemsTooFarAhead` fails without it. The tester's case now holds, frozen and restarted.

## Cost
A partner whose time is over a day ahead has each such chunk held up for as much as 5 s. Where no majority is heard without it, as in an Accord of two, its deeds and timetables wait until its time is mended.
