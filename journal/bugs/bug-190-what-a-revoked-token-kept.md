# Bug 190: a revoked token went on downloading a backup, and kept its connections

## How it showed
A tester revoked a token just after it had begun a backup. It got the whole ledger, and held the replica's one place for a backup meanwhile. Four revoked tokens also kept all 16,384 connections open with requests that had no token, and a desk got no answer there.

## Cause
A backup checked its token only at the start. A connection that had once shown a live token was kept for good.

## Fix
A backup checks before each write. A kept connection is closed after its first answer since its token was revoked, or after the usual idle minute.

## Tests
`TestARevokedTokenKeepsNeitherItsBackupNorItsConnection` fails without either half.

## Cost
One more look at a token for each request.

## Review
Its test fails without it. In the tester's case the backup now breaks off, each connection closes after one answer, and the desk is answered.
By reading, `OPTIONS *` can't keep a connection either, and no revoked token is forgotten. Idle connections can still fill a replica for their last minute.
