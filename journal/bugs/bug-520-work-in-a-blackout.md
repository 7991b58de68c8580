# Bug 520: a satellite worked in a blackout

A model that tested satellites found two ways, each 2 times of 2.

## An order that had started (fixed)
The pilot closed a satellite while an order of 1,800 s ran. The satellite knew 650 s ahead, and worked 640 s into the blackout, since it looked only as a window opened.

It now also wakes as a blackout begins, and stops the running order. That ends `cut_short`, with `ran: partly`, which every release's ledger understands. The cost is the rest of that order.
`TestARunningOrderStopsAsABlackoutBegins` shows it, and the finder's script passed 3 times of 3.

Only the pilot can stop an order that has started. A satellite is not told of a retirement, so that stops none.

## A lost disk (open in part)
The pilot is cut off, and brings a blackout on board. The satellite loses its disk, the other nations end its safe mode, and one of their orders runs in the blackout.

No whole fix is possible. Take two runs, in both of which the pilot is cut off and the satellite comes back empty. In one the pilot had closed it, and in the other not.
Unless another nation had a contact between the closing and the loss, the satellite and the other nations see the same in both. In the second they are promised their shares, so the order must run. Then it runs in the first too.

A nation that has heard of the blackout withdraws its own orders. Since the fix of [bug 510](bug-510-a-lift-that-stays-on-the-ground.md) it also hears from the satellite, in any contact, and keeps that list
when a later boot reports none (`TestABlackoutThatTheSatelliteHasReportedOutlivesItsDisk`). It costs that nation its orders in the blackout, even if that is lifted later.

That much is a limit. `TestABlackoutOutlivesTheSatellitesDisk` was the first of those two runs, so no design could pass it. It is now `TestABlackoutThatOnlyItsPilotKnowsOfIsLostWithTheDisk`.

### Memos
A third nation that knows can bring the list back, but its word alone must close nothing. So the satellite signs each list that it takes, and puts that *memo* into its reports.
A nation keeps the newest. While a boot reports an older list, the nation's segments carry the memo, so it is on board before that nation counts towards the end of safe mode.
Lifts come back the same way, so an old disk no longer revives a blackout until the pilot's contact. There is no model: the rule is that the highest version counts, as it was.

**Cost.** About 100 bytes in each report for each list, and in a segment after a loss. A liar can hand a blackout that was lifted to a satellite that has lost its disk, until a nation that has had the lift from the satellite is heard.

**Tests.** `ledger/memos_test.go` and `TestOnlyASatellitesOwnMemoRestoresABlackout`.

### Still open
A nation that has read the blackout in the pilot's log, and has had no contact since, has no memo. The log's signature covers a whole chain, which is too long to take up.
The pilot would have to sign each list by itself. A ledger holds no key, so that takes a duty of the leader's, and a second notice. It would also let partners carry new blackouts and lifts. It was not built.

`TestANationThatHasABlackoutOnlyFromItsPilotHandsItBack` is expected to fail.
A list that the pilot signs by itself is a new signed message, so it waits for the wire after 14.
