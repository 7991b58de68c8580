# Bug 218: a leader that was filling its mirror did not make way

## How it showed
The review of [bug 171](bug-171-refusals-for-want-of-a-mirror.md) named it. The guarantees say that such a leader makes way. It refused nothing, but its queue borrowed nothing until the copy ended.

## Cause
When it compared itself with its siblings, only a damaged mirror counted against it, and not one that was being filled.

## Fix
A replica counts no partner as reached while it is blind to that partner (`probe` in `node/reach.go`).

## Tests
`TestAReplicaThatIsFillingItsMirrorIsWorsePlacedToLeadThanOneThatHasOne` has a real replica and a starved sibling, and fails without it. The hand-over itself is the one of [bug 16](bug-16-a-leader-that-reaches-nobody.md), and was not played for this case.

## Cost
A replica that is elected just after its start may hand the lead on once more.

## Review
The test fails without the fix. On real processes, a replica was elected while it drew its mirror from its siblings over throttled lines. It made way after 1.2 s, once, in both runs. Without the fix it kept the lead.
A start of four nations, with two cuts and two backlogs, had no hand-over. By the code, a leader that is being filled by the partners themselves still keeps the lead, since it hears them directly.
