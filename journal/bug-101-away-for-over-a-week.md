# Bug 101: away for over a week, a nation hears nothing through a relay (open)

## How it showed
While fixing [bug 18](bug-18-thin-links-and-long-absences.md), by making the absence in its test eight days long.

## Cause
Logs are kept for the horizon and four days. A reader who is further behind starts at a checkpoint, which only the log's owner can sign.

## Fix
None yet. Owners could sign checkpoints ahead of time, for relays to keep. Until then the partner is listed as `unheard`, and one direct contact cures it.

## Tests
`TestANationAwayForOverAWeekGetsOrdersThroughAThirdNation` is expected to fail.

## Cost
None.

## Review
The description holds, and one direct contact does cure it. It was too narrow: a replica with an empty mirror is as far behind as can be. If no sibling
has the mirror either, it gets none of a partner's orders through a relay that has begun to trim that log. The partner is then listed as `unheard`.
