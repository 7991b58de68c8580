# Bugs 1150 and 1151: whose word drops the end of a folder's log

**Found by** a model that tested the fix of [bug 1132](bug-1132-a-folder-loses-its-last-confirmed-writes.md) on real processes.

## Bug 1150

A restore from a folder applies writes that were never committed, if a station got a new disk in a life between. It came with that fix, which names it as a cost. The build before holds.

**How it shows.** A leader whose siblings are dead logs a blackout's lift, and answers 503. Life 2 starts from the whole copy, and keeps the blackout. One station of three gets a new disk. Life 3 is restored from that leader's folder while another station is down.
The pilot then lists no blackout, though a partner still did 4 s later (2 runs of 2). With two disks replaced in turn, it shows while all stations are up (2 of 2). With no new disk, the blackout stays.

**Cause,** from reading. `noteEnd` (`offsite/read.go`) discounts a station that has only a later life's pieces, even if that life had read the folder's life whole. The copy doesn't say whether it had.

**Script.** `bench/bugs/1150-one-new-station-disk-revives-a-lift/run`, with `NEW_DISKS=2` for the second form.

## Bug 1151

A restore from a folder still drops its last confirmed writes, if a life between has removed the stations that had them. The build before that fix does so too.

**How it shows.** One station of three is down while an order is granted. The other two are lost with the replicas. Life 2 accepts the loss and removes them, as the runbook says. Life 3 is restored from a folder that has the order.
The order gets 409 (3 runs of 3), and in one run a confirmed blackout was gone too. If the two stations get new disks instead, it stays.

**Cause,** from reading. `hasOwnLifeWhole` counts a majority of the present stations, here one of one, and not of those that confirmed the folder's writes. Any piece of the folder's life makes a station count, however far behind it was.

**Script.** `bench/bugs/1151-a-lagging-station-drops-a-folders-writes/run`.

## Fix

The copy now says whether a life began at a loss, and the reader no longer guesses. See bug 1132, whose test also replaces every disk in the life between.
