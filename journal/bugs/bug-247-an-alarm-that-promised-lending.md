# Bug 247: the console said that lending still worked when too few witnesses were left

## How it showed
A reviewer read it. Among three nations with one cut off, nobody can lend. The alarm "Out of reach" still named "lending with everyone else" among what works.

## Cause
Its words were older than [countersigning](../countersigning.md).

## Fix
It goes by the status's `too_few_witnesses`, and then says that the nation lends nothing. Otherwise it promises lending only with partners that hear their own witnesses.
Beside a halt, or a replica that is not ready, it promises nothing.

## Tests
`TestAnAlarmPromisesNoLendingWithoutWitnesses`, in a browser, fails without it.

## Cost
None. The status gives a lost witness some 3 s to come back, so the words change that much later than the alarm is raised.

## Review
A tester read the fix, and saw its test pass five times in a browser, and fail without it.
