# Bug 254: a mandate's key was never found in a folder with brackets in its name

## How it showed
A tester of the operator's tools called the folder `keys [2027]`. After a change of key, with the key in place, every order was refused `no_key`, and partners didn't hear the nation.

## Cause
The folder's path was part of a pattern.

## Fix
Only the files' names are matched.

## Tests
`TestAKeyIsFoundWhateverItsFolderIsCalled` fails without the fix. The tester's case now passes.

## Cost
None.

## Review
A reviewer ran the tester's case, which passed. The test fails without the fix, and passed 20 times under the race detector.
