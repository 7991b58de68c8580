# Bug 149: a satellite that restarted just after its log was rotated threw away a sound disk

## How it showed
A review of the logbook. After a rotation, the next start set the state aside as corrupt. A satellite then lost its outcomes, deeds
and certificates, so that orders which had run would end `no_record`.

## Cause
Two fixes met. A [rotation](bug-56-a-satellites-log.md) deleted the state's tail, and only the next commit with both changes and lines made another.
The [reader](bug-33-a-flipped-bit-in-a-page.md) takes a state without a tail for a damaged one.

## Fix
The tail is emptied, in one transaction, and never left deleted (`logbook/logbook.go`).

## Tests
`TestTheStateOutlivesARotationForLinesWithoutChanges`.

## Cost
None.

## Review
It held. A process that made commits of every kind, with a log that was full every second line, was killed 1,000 times at random. It lost no commit and repeated no line.
With the fix undone it lost its state 787 times. Real satellites whose logs were full, or nearly, were killed 200 times as they started, and set nothing aside in 155 rotations.
