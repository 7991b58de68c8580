# Bug 260: a key that was in place could be taken for missing

## How it showed
A tester once saw an order refused as `no_key`, under a second after the key had been put in place. That run was not repeated.

## Cause
A replica reads its folder of keys at most once a second, whichever key it lacks. So while an older grant's key was missing, a new grant's key could be called missing though the folder had never been read for it.
A key that comes after its grant must also wait for the next reading, and for a tick to tell the ledger. The runbook didn't say so.

## Fix
The folder is read at once for a key that is newly needed (`node/keys.go`). So a key that is in place before its grant carries, as the runbook asks, is found the first time.
One that comes later still takes a second or two. The runbook now says so, and that the status shows when it counts.

## Tests
`TestAKeyThatIsInPlaceBeforeItIsNeededIsFoundAtOnce` fails without the fix.

## Cost
One more reading of the folder for each key that is granted.

## Review
A tester read the fix, and saw its test fail without it, and pass 20 times with the race detector. It was not tried on real processes.
