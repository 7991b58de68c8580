# Bug 214: a late report from a satellite's former boot stopped orders that its new boot would take

## How it showed
The review of [bug 202](bug-202-an-overruling-hid-a-lost-setting.md) found it with a test of the ledger. It takes a theft or a lost setting of the time first, and then only a message that comes twice.

## Cause
A lane took the era from any report, whichever boot had written it.

## Fix
It takes the era from its own boot, or from another that echoes the lane's generation or a later one. So an old copy still learns it from a boot that it has yet to take up.
A station that replays the thief's segment still stops orders, but that answer is true.

## Tests
`TestALateReportOfAFormerBootsEraStopsNoOrder` fails without it. It was not tried with real processes.

## Cost
The ledger's version rose.

## Review
The test fails without the fix. By reading, a satellite echoes the generation even of a segment whose era it drops, so its present boot is always taken up, and its era with it.
Nothing tested the rule for an old copy. `TestAnOldCopyTakesTheEraOfALaterBoot` does, and fails without it. This was not tried with real processes either.
