# Bug 189: while the first replica hung, a file with one invalid order never got through

## How it showed
A tester paused replica 0, and sent a file of 1,200 orders, of which one named no satellite. Every run ended with "another attempt may have taken effect", showed none of the 999 that were granted, and never sent the last 200. Cancelling an unknown order never got its 404.

## Cause
Since [bug 9](bug-09-a-no-after-an-unknown-outcome.md) a no counts only once no other attempt can take effect. Each command makes a new client, which begins at the first replica, so one attempt was always left there.

## Fix
`order submit` and `order cancel` first make a read, which finds a replica that answers. A Go program that makes a new client for every write still gets the doubt, which is true.

## Tests
`TestAHungFirstReplicaPutsNoAnswerInDoubt` fails without it.

## Cost
One more request for each of those commands.

## Review
Its test fails without it, and the tester's case now passes.
- **Broke:** a first replica that ran without its majority still told its status, so the batch went there, got 503, and ended in the same doubt every time. And while the first hung, `token revoke` of an unknown name never got its 404.
- **Fixed:** the read is now `whoami`, which needs a majority, and it also comes before a token, a motion, a vote or a gift (`TestAFirstReplicaWithoutAMajorityPutsNoAnswerInDoubt`). Both cases now pass on real processes.
  It gets a tenth of the command's time, and the write goes ahead if it fails, so that a flood of reads can't hold up a revocation.

A second review ran six commands at five real replicas, with the first two hung, or one dead and one hung. Each got its plain answer within half a second. The test fails without the mend.
With two hung and `--timeout 2s`, the read has too little time, and a 404 is in doubt again, which is true. At 5 s it is not.
