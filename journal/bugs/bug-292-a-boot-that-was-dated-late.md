# Bug 292: after a late first report, windows well after a restart ended as `no_record`

## How it showed
In `chaos-of-three`, seed 6103, a satellite restarted with an empty disk. 43 orders whose windows opened up to 1,100 s later ended with `ran: unknown`, where 1¼ leeways are 325 s. None had run.

## Cause
The owner dates a boot by the arrival of a report, less the uptime in it. A cut link held the first report for 14 mission minutes, so the next segment said that earlier boots had reached that much further.
The satellite believed it. Its reports in that very contact dated the boot well, but the refusals were made by then.

## Fix
A `no_record` receipt says if it rests only on the owner's word (`on_owners_word`). The ledger dates the boot before it reads a report's receipts, and ends such an order as `missed` if its window is beyond the better date.

To do that without the mark would be wrong. The satellite also says `no_record` for an outcome that it has dropped, and for a window before its start by its own clock, which guards against an owner whose time is behind.

## Tests
`TestALateFirstReportLeavesInDoubtOnlyTheWindowsNearTheRestart` fails without it, and `TestASatellitesOwnDoubtStandsHoweverEarlyItsBootIsDated` if the mark is ignored.

## Where it ends
If every report up to the one with the receipt was held up, the doubt is wider by the shortest of those delays. The satellite's own log still says `no_record`.
