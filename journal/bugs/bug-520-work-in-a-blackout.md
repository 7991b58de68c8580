# Bug 520: a satellite worked in a blackout

A model that tested satellites found two ways, each 2 times of 2.

## An order that had started (fixed)
The pilot closed a satellite while an order of 1,800 s ran. The satellite knew 650 s ahead, and worked 640 s into the blackout, since it looked only as a window opened.

It now also wakes as a blackout begins, and stops the running order. That ends `cut_short`, with `ran: partly`, which every release's ledger understands. The cost is the rest of that order.
`TestARunningOrderStopsAsABlackoutBegins` shows it, and the finder's script passed 3 times of 3.

Only the pilot can stop an order that has started. A satellite is not told of a retirement, so that stops none.

## A lost disk (open)
The pilot is cut off, and brings a blackout on board. The satellite loses its disk, the other nations end its safe mode, and one of their orders runs in the blackout.

No whole fix is possible. Take two runs, in both of which the pilot is cut off and the satellite comes back empty. In one the pilot had closed it, and in the other not.
Unless another nation had a contact between the closing and the loss, the satellite and the other nations see the same in both. In the second they are promised their shares, so the order must run. Then it runs in the first too.

A nation that has heard of the blackout withdraws its own orders. Since the fix of [bug 510](bug-510-a-lift-that-stays-on-the-ground.md) it also hears from the satellite, in any contact, and keeps that list
when a later boot reports none (`TestABlackoutThatTheSatelliteHasReportedOutlivesItsDisk`). It costs that nation its orders in the blackout, even if that is lifted later.

So only a nation that has heard neither the pilot nor the satellite is affected. A third nation that knows could bring the list back on board, if the pilot signed it. That is not built.
`TestABlackoutOutlivesTheSatellitesDisk` is the first of the two runs above, and is expected to fail.
