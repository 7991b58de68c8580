# Bug 255: a negative election timeout made a replica panic

## How it showed
A tester of the operator's tools started a replica with `--election-timeout=-1s`, and another with `1ns`. Each panicked after it had opened its disk.

## Cause
Nothing checked the value before a ticker was made from it.

## Fix
A timeout under a millisecond is refused.

## Tests
A case of `TestOpenRefusesWhatItCannotMend`.

## Cost
None.

## Review
A reviewer started real replicas with -1s, 1ns and 999us, which were refused, and with 1ms and up to 2562047h, which didn't panic. The test fails without the fix.
