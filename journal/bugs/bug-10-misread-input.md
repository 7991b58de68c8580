# Bug 10: input was misread on acts that can't be undone

## How it showed
`{"Kind":"grant"}` cast a vote to revoke, and `"Receiver":2` gave quota to nation 0. `"satellites":[]` and `--satellites ""` voted on every
satellite. STAPI aimed at longitude 0 for a `null`. Looking for more of the kind, we found that:

- a `null` stood for the default of any optional field, so `"satellites":null` was all of them, and `"not_before":null` was at once;
- an empty `key` in a grant was the charter's key, which may be the stolen one;
- `{"vote":"no"}` was a vote for, and a gift with both `windows` and `seconds` gave both;
- STAPI ignored `Order_Parameters` and `Filter`;
- on the command line the last of two flags won, an empty flag was its default (`--nation ""` is the profile's first), `lend --satellite 010` meant 8,
  and `--file` took repeated and null fields.

## Cause
The schema's check matched names in any case, and the decoder then dropped those that were not exact. Beyond that, each door had its own
way of reading, and none told a field that was left out from one that was there and empty.

## Fix
One rule: a field takes its default only by being left out. `internal/platform/strict` decodes for the API, STAPI's order parameters and `--file`.
STAPI must ignore members that it doesn't know, so it reads those that it does know in any case. A write that has no body refuses fields.
Empty lists and keys are refused, and the Go client now sends them instead of dropping them. Every client command's flags go through `strictValue`.

Go can't tell a nil list from one that was left out, so nil `Satellites` in a `Proposal` still mean all, and its comment says so.

## Tests
`TestAFieldTakesItsDefaultOnlyByBeingLeftOut`, `TestWhatIsPlainIsStillTaken`, `TestTheClientDoesNotTakeAnEmptyListForEverySatellite` and
`TestTheCommandLineSendsOnlyWhatItWasPlainlyTold`. All four fail without the fix.

## Cost
Clients that send `null` for a field that they mean to leave out now get 422, and scripts may not repeat a flag to override it. Each order's body
is searched once for the word `null`; we did not measure that.

## Review
The README's tour, `boreal policy`, the console's tests and STAPI's conformance tests all still work, and no misread act was found. The test fails without
`strict`. It asks for a refusal and no trace, which is stricter than the reproductions, since they also allowed a request to do what it said.

An empty `acknowledge` or `if_short`, and the zero time of year 1, still counted as left out, so a deadline in year 1 was none. A body that has one is now refused.
In the query of a list, which changes nothing, they still count as left out.
