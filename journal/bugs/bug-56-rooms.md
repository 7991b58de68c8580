# Bug 56: a partner or a token could fill the replicas' disks

This also covers the part of bug 55 in which waiting deeds filled every replica's memory.

## How it showed
One partner could take 8 GiB for claims and 11 GB a day for its authority log, and deeds for past hours had no limit. Refusals had none either.
60 MiB of deeds that wait for ever took a replica to 1,552 MiB of memory.

## Cause
The limits were for one slot, or were rates, or were larger than the disk. Nothing added up what one party had made the ledger keep.

## Fix
`ledger/room.go` counts what is stored against the party that caused it, by the day on which it is forgotten. The book weighs each giver's deeds in memory.
[deploy.md](../../docs/deploy.md#what-others-can-make-a-replica-keep) has the sizes.
- A partner over its room is not read for a while. We don't drop its deeds, since a deed that was debited must be credited.
- A lender stops well short of its own room at others, or a borrower could have it silenced. One borrower gets half of that at most.
- A token over its room gets an error in place of a saved refusal. Its orders that fit are still granted, unless it filled the room with cancellations.
- A past hour keeps as many deeds of a mandate as a live one.

## Tests
`TestDeedsForPastHoursAreBoundedToo`, `TestWaitingDeedsDoNotFillAReplicasMemory` (255 MiB now), `TestWaitingDeedsFillOnlyTheirGiversRoomAndOnlyUntilTheirHoursPass`,
`TestAPartnersLogFillsOnlyItsOwnPartOfTheDiskUntilItIsForgotten`, `TestABorrowerOfScrapsUsesUpOnlyItsOwnRoom`, `TestATokenFillsOnlyItsOwnRoomWithOrdersThatUseNoQuota`.

## Cost
A batch with deeds or refusals writes a record or two more. The ledger has a new version. The rooms are by calculation: no test fills a real disk.
An honest nation that goes far beyond the reference load for weeks is unheard until its partners have larger disks. One borrower can hold some 30,000 of a lender's deeds
for hours to come, and is then refused. A room that a thief has filled stays full for up to the retention, or until its nation is given a new key.

## Review
We looked for honest traffic that a room turns away, and found five cases. Each test fails without its mend.
- **One order's 409 was passed on to the rest of its batch,** even to orders that fitted (`TestAnOrderThatHasNoRoomDoesNotTakeTheRestOfItsBatchWithIt`).
- **A lender answered a full room with an error,** which a borrower takes for a stall. It now says a plain no (`TestABorrowerThatHasUsedUpItsRoomGetsAPlainNo`).
- **With 32 nations the rooms shrank,** and a crisis at the rate of [scale.md](../scale.md) used them up in its eighth hour. None shrinks now, and a larger
  Accord must provide for them (`TestALongCrisisInALargeAccordUsesUpNoRoom`).
- **A room kept the retention under which it had filled,** for up to ten years. It now goes by the one in force (`TestARoomIsFullForAsLongAsTheRetentionThatIsInForce`).
- **A nation stayed unheard after its stolen key was replaced.** A new key now brings new rooms in the ledger (`TestANewKeyBringsARoomThatTheThiefHasNotFilled`).

A token's 409 was saved nowhere, so the same id could be granted later, though an order's 409 is otherwise final. It is now 429 (`TestATokensFullRoomIsNoFinalAnswer`, which failed before).
That costs availability: a batch with such an order gets 503, though those of its orders that fit are saved, and the client tries until its time is up. Another token ends that.

By calculation, and with no test: two borrowers that both fill their rooms for a month, or one under a retention of some three months, can fill their lender's room
at a partner with the least disk. The lender has an incident each day meanwhile. A single token meets its room after two weeks of a crisis's refusals.
