# Bug 662: a nation with a large share ran out of room for deeds

A model found it in a rehearsal with a fleet far larger than the brief's, where a lender stopped lending.

**Cause.** Whatever its share, a nation could have 48 MiB of deeds for hours to come: some 44,000, and half as many to one partner.

**Fix,** from commit 567762f6. A giver has one room for each 128 satellites of its share. It uses more than one only once every partner reads wire 13, since earlier releases would stop reading its log.
Such a nation can take 64 MiB more of each replica's memory for each further room. Seven equal shares of 240 satellites have one room each, as before.

`TestALargeShareHasMoreRoomToLendOnceEveryPartnerAllowsForIt` shows it. The rehearsal was not run again.
