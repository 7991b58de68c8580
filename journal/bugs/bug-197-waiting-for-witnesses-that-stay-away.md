# Bug 197: for six seconds after a cut, orders that must borrow wait for witnesses that are not coming back

## How it showed
The check of promises broke `no_stall` in `old-backup` with seeds 2703, 2802 and 3101, and in `chaos-of-three` with 2802. In the run of 3101 a cut ended at 28.3 s. A batch that needed a loan was sent at 29.0 s, and told to try again at 34.0 s. It was then answered at once.
In each, a partner had just come back, and lenders still lacked a quorum of witnesses.

## Cause
For 6 s after any lost partner is back, a lender without a quorum says that its witnesses are coming back, and the borrower waits (`mending` in `node/vigil.go`). That came with the fix of [bug 49](bug-49-a-lender-that-lends-twice.md): links come back one by one, and a refusal is final.
The times fit, but no run has been traced ask by ask. A batch is decided in turn, so its later orders wait too.

## Fix
None. A lender can't tell a link that is a few seconds behind the others from one that stays cut, except by waiting. Not waiting brings back final refusals for quota that would have been lent a moment later, which is worse.
Nothing is answered wrongly, and an order on the nation's own quota waits only behind such an order in its batch.

## Tests
`TestALenderSoonStopsWaitingForAWitnessThatStaysAway` is expected to fail.

## Cost
None.

## Fixed later
The refusal is no longer final, so a lender says that it lacks witnesses as soon as the failure detector does. See [one controller](../one-controller.md).
