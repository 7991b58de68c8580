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
