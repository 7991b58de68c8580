# Bug 1511: a freeze that a new key had shown stopped no order of the old one

It was found by reading, for the fix of [bug 1530](bug-1530-found-in-recoveries.md#bug-1530), and a test then showed it.

**Cause.** A satellite that was frozen learns so from its owner's next segment, which raises the ceiling of that segment's mandate. After a change of key, an order that had been loaded under the old key went by the old key's word
whenever the new one's would not do, even if the new one's said that the window was over. So it ran as late as the freeze was long, after a contact with its owner.

**Fix.** No order starts if its owner's present key has signed a time beyond its leeway (`vouchedFor`). That key's ceiling would not do for this: it is unset before the first segment, and high while the owner reports a clock error.

**Test.** `TestAFreezeThatANewKeyShowsStopsTheOldKeysOrders`. Without the fix the order runs 120 s late, whether or not the new key has sent it again.
