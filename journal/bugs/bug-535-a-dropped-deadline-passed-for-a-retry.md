# Bug 535: a command that dropped `--not-after` passed for a retry

Fixed. Found by a model that read the command line's code, and confirmed by one that tested the clients.

## How it showed
`order submit --id harbour` with a deadline, and then without one, exited with 0 and showed the first order. A desk that was told to allow a later end, and did, got the old refusal again.

## Cause
`keepTimes` reads times such as `2h` as of the saved order. It also copied the saved deadline into a command that had none.

## The fix
That clause is gone, at no cost. The command line only resolves the times that it was given, and the ledger alone compares requests.

## Test
`TestAnOrderThatWasSavedLateCanBeRetriedAndIsNeverToldToChooseANewID` now drops each of the two times.
