# Bug 226: `order watch ""` followed every order

## How it showed
A tester ran `boreal order watch "$UNSET"`. It printed other orders, and exited with 0 as soon as one of them was refused.

## Cause
Empty flags were refused, but not empty arguments. An empty id is a filter that matches all.

## Fix
No command takes an empty argument (`refuseEmptyArguments` in `cmd/boreal/flags.go`).

## Tests
`TestNoCommandTakesAnEmptyArgument`.

## Cost
None.

## Review
The tester's case passes on real processes, and the test fails without the fix.
