# Bug 202: an overruled nation accepted orders that it knew a satellite would drop

## How it showed
The review of [bug 151](bug-151-a-lost-setting-of-the-time.md) named it, and real processes confirmed it. A nation had lost two settings of its time. One was made up for, and the halt overruled.
It then accepted eight orders, and none ran. Setting the time again did nothing.

The runbook can lead there: a halt shows only its first proof, and another satellite may have seen more settings. So can a thief of the key, who may name any era.

## Cause
The ledger's only answer to a later era was a halt, and an overruling stops all halts for a day.

## Fix
Each lane keeps the era that its satellite has reported. While that is ahead of the ledger's, an order that would be granted there gets `halted`, with both counts, and is not saved. A queued one waits.
That ends when the time has been set often enough, or with a new mandate or a new boot. `set-time` sets a time that is right for just as long.

A halt that can't be overruled would let a thief stop the nation's vote for a new key.

## Tests
`TestAnOverruledNationGrantsNothingThatASatelliteWouldDrop` and the second half of `TestAHaltedNationCanSetATimeThatIsRight` fail without it.

## Cost
Two numbers in each lane, and the ledger's version rose. The later orders of a batch get the same answer, and an order for a place gets it if that satellite is its best.
Orders that are granted before a satellite's first report are dropped as before, until the time is set.

## Review
Both tests fail without the fix. Nothing tested the queue or a new boot, so `TestAQueuedOrderWaitsForABootThatWouldNotDropIt` now does, and fails without either rule. A merge had lost the rise of the version, and that is mended.

With real processes, a nation that had lost two settings and overruled its halt answered `halted`, after a kill too. One satellite then restarted, and its order ran while the other's era was still ahead.
Six true settings under load, each followed by a kill of a replica, gave no `halted` in 501 orders. No honest race can, since a segment's era is committed before it is signed.

In a test, a replayed report from a former boot stopped orders again, though the new boot would have taken them. That needs a theft or a lost setting first, and ends in the same ways: a new mandate, or the missing settings.
That became [bug 214](bug-214-a-late-report-of-an-era.md).
