# Bug 252: `order submit --file` gave up after 15 s, however well it was going

## How it showed
A tester of the clients found it, with no fault. If the file came down a pipe that took 16 s, the command said that no replica had answered, though it had asked none.
With 25,000 orders over a 600 ms link it stopped after 21,000, each time that it was sent, and printed none of the answers that it had.

## Cause
One timeout ran from the start of the command to its end. A long list had the same.

## Fix
The timeout doesn't run while the file is read, and begins anew with each batch that is answered and each item of a list. The answers so far are printed before an error.

## Tests
`TestATimeoutBoundsEachStepOfALongCommandAndNotTheWhole` fails without each part. Both of the tester's cases now pass.

## Cost
Such a command can take longer than `--timeout` in all.

## Review
A reviewer ran both of the tester's cases, which passed: the 25,000 orders took 18 to 23 s under a timeout of 15 s. The test passed 20 times, and fails if the timeout runs while the file is read.
