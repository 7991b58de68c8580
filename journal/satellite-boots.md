# Which boot of a satellite to believe

## The problem
A satellite may lose any part of its disk at a restart, and reports travel through stations that may delay or replay
them. Boot A refuses an order. The report is delayed, the disk is wiped, the owner sends the order again, and boot B loads
it. If A's refusal is then believed, an order that was reported expired runs.

So the ledger takes "will not run" only from the boot that it is now sending to, and needs to know which of two boots is
the later one.

## Options
1. **Count boots.** The counter is on the disk that may be lost.
2. **Order boots by their start time.** One wrong clock makes a dead boot the newest for ever.
3. **Remember the boots that we have left.** This was the first plan. It fails when a report from an old boot that we
   never saw arrives late: we would leave the living boot, and never go back.
4. **A challenge.** Each segment carries how often the owner has changed its mind, and the satellite echoes the highest
   that it has seen in this boot. A different boot that echoes the present count was alive after we took up the last one,
   so it is later.

We use the fourth. It needs no clock and no memory on board. Its cost is one more round trip after a restart, which is
made inside the same contact. `executed` is believed from any boot, since no later boot can undo it.

The present boot may also repeat what it read on an old disk. [on-board-state.md](on-board-state.md#a-refusal-that-comes-back) says when that is believed.
