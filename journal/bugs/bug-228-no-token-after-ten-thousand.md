# Bug 228: a nation that had made 10,000 tokens could never make another

## How it showed
A tester made and revoked 10,000 tokens. None was live, but no new one could be made, even after a restore.

## Cause
The limit counted revoked tokens, and those are kept for good.

## Fix
It counts live ones. Revoked ones are still kept, so that no name or secret comes back. A second limit, of 20,000 new tokens in a mission day, bounds how fast they pile up.

## Tests
`TestRevokedTokensMakeRoomForNewOnesAndNeverComeBack` fails without the fix.

## Cost
Revoked tokens have no limit in all. By calculation each takes some 300 bytes of memory, so 6 MB a day at the most, and a line in the list. Making or revoking a token takes time in proportion to their number.
The thief of an `administer` token can stop the making of tokens for a day. The others, and a new bootstrap secret, work meanwhile.

## Review
A reviewer let a thief of the bootstrap secret use up both limits, on real processes. With a new secret at each replica, an administrator listed the tokens and revoked the thief's 10,000 in 16 s. That locked the thief out.
Only the runbook's step of making a token failed, so it now says what to do then. The test fails without the fix.
