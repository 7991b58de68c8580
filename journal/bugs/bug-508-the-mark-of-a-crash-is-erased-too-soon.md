# Bug 508: the mark of a store's crash was erased before the scrub

## How it showed
A model that read the code behind the disks' promises found it. After a panic that blames a store, the next start scrubs the ledger and drops the mirror.
If that start was killed, or a nation's only replica failed its scrub and was started again, the start after it trusted both.

## Cause
`WatchCrashes` emptied the file with the panic's message as it read it, to make room for the next.

## Fix
It renames the message to `crash.unchecked`, which counts as a crash for as long as it is there. `node.Open` removes it once the ledger has been scrubbed or set aside, and the mirror dropped.

## Cost
An only replica whose scrub fails now stays down until it is restored.

## Test
`TestOnlyAStoresCrashIsBlamedOnIt` had required the second start to forget. It now requires it to remember.
