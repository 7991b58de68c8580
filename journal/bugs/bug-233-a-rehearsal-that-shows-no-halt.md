# Bug 233: the runbook's rehearsal of a halt locked its operator out

## How it showed
A tester followed it under `boreal up`. After the restore the nation refused the profile's token, so the halt was never seen.

## Cause
A restore revokes every token, as it must. `--keep-token-file` keeps only the bootstrap secret, and the profile has another token. The runbook didn't say so.

## Fix
The rehearsal is now a list of commands, and asks for the status with the bootstrap secret.

## Tests
`TestTheRunbooksRehearsalShowsAHaltAndEndsIt` runs those commands, read from the runbook, on real processes. It fails without the `--token`.

## Cost
None. The program is unchanged.

## Review
A reviewer ran the test 30 times, partly on busy cores, and it always passed. It fails without the `--token`.
