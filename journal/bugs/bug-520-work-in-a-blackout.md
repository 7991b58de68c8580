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

A nation that has heard of the blackout withdraws its own orders, so only one that hasn't is affected. Not built: the satellite could hand the pilot's signed list to every owner, to be brought back after a restart.
That would narrow the gap to the time until any other nation's contact. `TestABlackoutOutlivesTheSatellitesDisk` is expected to fail.
