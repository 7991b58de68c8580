# Bug 657: a recovery dropped or hid an order whose id had been used before

A model that tested the operator's tools found it. Two orders ran, and were forgotten after the retention. Their ids were used again, for a grant and a queued order. After a recovery the queued order was in no list, and both ids showed the old orders as executed.

## Cause
The copy, or a backup, still had the forgotten orders. `takeOrder` took two orders under one id for two branches of a rollback, in which a grant beats a queued order, and a run beats all.

## Fix
An order is a new use of its id if it has the higher serial, and came a day or more after the other's last step. No retention is shorter. Neither order then replaces the other, and the id shows the later.

Going by the policy would not do, since it may have changed, and older copies lack it. We keep the earlier order until the sweep, since a rollback that went unnoticed for over a day looks the same. In that case the id shows the later order, and lists have both.

It costs nothing. `TestAnIDThatWasUsedAgainAfterItsRetentionShowsItsLaterOrderInANewLife` fails without the fix.
