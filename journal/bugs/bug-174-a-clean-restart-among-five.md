# Bug 174: with two replicas of five dead, a clean restart of a third stops the nation

## How it showed
A tester killed two of five, and restarted a third with SIGTERM. No order was answered. The documents said that five replicas have no such weakness.

## Cause
A start needs three others that have caught up, or all four. Only groups of three have [tokens](bug-32-a-second-restart.md).

## Fix
None. It is open as part of bug 32, and the documents now say so.

**Two tokens were tried, and dropped.** A stopping replica took one from each of two siblings, and its next start needed both to match. Every roll call among five meets one of two holders, and the restart then stopped nothing.
But it lost a confirmed order, since a start on an operator's word need meet neither. That is [bug 193](bug-193-a-word-for-a-copy.md), which groups of five don't have. This bug costs only availability.

## Tests
`TestACleanRestartAmongFiveNeedsNoAnswerFromTheDead` is expected to fail, and passed with two tokens. `TestAStoppedDiskIsOldAfterAWordForACopyAmongFive` passes, and failed with them.

## Cost
None.
