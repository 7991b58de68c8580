# Bug 564: a queued order borrowed and gave back until its nation had no deeds left

A model that tested quota found it on real processes. An order needed six lenders, one of which was at its floor. The other five lent, the loans went back as unused, and the order borrowed them again: 517 deeds.
The borrower reached its 256 deeds for the slot, and the last loans could never go back.

## The cause
Each second's try at a queued order began with no memory of the last, and went by the mirror, which shows no floors.

## The fix
A try knows how many earlier ones brought loans. After one, the order asks only if a survey shows that it can have all that it needs.
A survey can mislead, so from the fifth the order also rests for 1 s, 2 s, 4 s and so on. In three days that allows some 23 such tries. A new leader counts from nought.
`TestAQueuedOrderCausesFewDeeds` has those cases, and `TestAQueuedOrderThatHasBorrowedInVainIsGrantedOnceItCanBe` the other side.

The first version still made 120 deeds on real processes, where this one makes 20. An order that woke on the first answers of a survey asked without waiting for the rest.
To keep the loans while the order is queued would be simpler, but would keep lenders' quota idle for days.

## The cost
One more round trip for a queued order that has borrowed in vain, and the rests for one that keeps losing races.
