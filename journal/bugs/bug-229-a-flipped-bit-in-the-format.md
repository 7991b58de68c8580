# Bug 229: one flipped bit passed for another version, and stopped a replica

## How it showed
A tester flipped a bit of the digit in a stopped replica's `raft/FORMAT`. Every start then ended with "run the version that wrote it". A flip in another byte healed by itself.

## Cause
The file said the version once, with no check, and a disk of an unknown version is never set aside.

## Fix
The file has its line twice. If the first names another version and the second names ours, the disk is damaged, and is set aside. A disk that really is of another version is still left as it is.

## Tests
`TestAFlippedBitInTheFormatIsNotTakenForAnotherVersion` fails without the fix. `TestADiskOfAnotherVersionIsLeftAsItIs` holds the other side.

## Cost
22 bytes. Older programs read only the first line, so the disk's version stays. A disk that they made has no second line, but its ledger's version is refused anyway.

## Review
A reviewer flipped the first line's digit on a real replica, which healed. A flip in the second line does no harm. The test fails without the fix, and passed 60 times with it.
