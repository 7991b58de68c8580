# Bug 167: `boreal policy --retention 500ms` succeeded and changed nothing

## How it showed
A review of the fixes. `--retention 0` did the same, and so did `"retention_s": 0` in the API.
`boreal opportunities --duration 500ms` searched for the default of 4 s, and `1500ms` for 1 s.

## Cause
The commands cut a duration down to whole seconds, and 0 passes for a field that is left out. Only `order submit` checked.

## Fix
Both flags must be one or more whole seconds, which is checked where all flags are read (`cmd/boreal/flags.go`). The API refuses a `retention_s` of 0.

## Tests
New cases in `TestTheCommandLineSendsOnlyWhatItWasPlainlyTold` and `TestAFieldTakesItsDefaultOnlyByBeingLeftOut`.

## Cost
A client that sent 0 for "unchanged" must leave the field out.

## Review
Its tests fail without it. At a real replica, a retention of 0, -1, 0.5, 1 or 2^62 seconds is refused, and so is a search for 0 or 0.5 s. A change of the reserve keeps the retention.
