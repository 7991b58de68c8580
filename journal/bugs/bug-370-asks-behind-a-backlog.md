# Bug 370: a returning nation's asks waited behind its backlog (narrowed)

## Cause
As [we had guessed](../a-quicker-return.md#the-coming-hours-deeds-first). Until an owner is heard directly, the feed also follows its authority by the route that asks take.
That is meant for a detour. When a cut ended, the direct route could come back a moment before the feed's own connection, and the backlog then set out on it.

## Fix
The feed's streams take that route only while it is a detour (`TestALogIsStreamedOnlyOverADetour`).

| `TestAReturningNationBorrowsBeforeItsBacklogOfDeedsIsIn` | no loan for 20 s | the first loan after 2.0 to 2.5 s |
|---|---|---|
| before, with the race detector | 4 of 11 | 1 of 11 |
| after, with it | 0 of 16 | 2 of 16 |
| after, without it | 0 of 32 | 2 of 32 |

## Still open
The first loan usually takes 0.8 s, and the test allows 2. We don't know why it sometimes takes longer, so the test keeps its mark.
On a real detour, the log and the asks still share one tunnel.
