# Bug 382: new mandates put a satellite back into safe mode

## How it showed
Simulator seed 346000046 broke `enough_happened` at `81230220`. Both of two nations were revoked and reinstated. One reached the satellite under its new mandate, and the other was cut off.
The satellite had not restarted. It loaded the first one's orders, and let them expire as `missed`.

## Cause
Safe mode was ended for each mandate apart, and a nation counted as heard only under its current one. So each new mandate needed a majority heard afresh, of whom any with a new key counted as silent.
Among two nations one such partner was enough, and among seven three.

## Fix
Safe mode asks whether a certificate was lost with the disk. It counts the votes to end a mandate or any later one, so its answer holds for those too.
It is now kept for each nation, until the next boot. The owner must still be heard under the new mandate, since it must say what earlier boots may have run.

We could have taught the auditor to expect the misses. But a nation that is cut off is promised its share.

## A wrong turn
The first fix left in place an early return for too few nations heard, and so changed nothing here. The seed passed all the same, since the fix of bug 380 had given it another run.
`TestNewKeysDoNotBringSafeModeBack` still failed. With the whole fix and no other change, the seed passes at `81230220`.
