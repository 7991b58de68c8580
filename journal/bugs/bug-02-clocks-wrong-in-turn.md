# Bug 2: two clocks that were wrong one after the other made orders run twice

## How it showed
A replica's clock fell 3,000 s behind, and the replica died. Then a second clock fell behind, and satellites lost their disks.
In the scenarios `slow-clocks` and `slow-stations`, 491 and 264 orders ran twice. Others ran and were reported `missed`.

## Cause
A ledger went by the time that most replicas' clocks had reached, and a dead replica's last reading counted for ever. So two clocks
that were never wrong together made a majority. The ledger dated a satellite's restart too early, and sent it orders that had run.

## Fix
A reading stops counting a second after the next was due. And a nation no longer goes by its machines' clocks, but by clocks that
it [keeps with the monotonic ones](bug-15-a-nations-time.md), so a clock that goes wrong while its replica runs moves nothing.
The rules are in the pure package `timekeeping`.

## Tests
`TestClocksThatGoWrongInTurnMakeNoMajority`, and with real processes `TestClocksThatGoWrongInTurnMoveNoLedger`.
`TestTheTrueTimeIsWithinTheDoubt` has moved to the new package, with the same cases.

## Cost
A replica that hears too few siblings for a majority answers 503 after 10 s, or at once if its two clocks disagree. Replicas' readings have three more fields.

## Review
Reading the keeper for stale readings, pauses and old marks found no way to make a majority of clocks that were wrong in turn.
`TestTheTrueTimeIsWithinTheDoubt` has the same six cases and the same exact answers as before it moved.
`TestClocksThatGoWrongInTurnMakeNoMajority` passed with readings that never expire, because the kept clocks hid that. It now checks the majority itself.
