# Bugs 1230 and 1231: when the copy counts as read

**Found by** a model that [tested](../breaking-the-stream.md) streamed rounds and the fix of bug 505 on real processes. It made both fixes.

## Bug 1230

Disks from the middle of a halt showed a revoked secret the nation's orders, with their targets, its deeds and its audit trail.

**How it shows.** The disks are copied once the halted nation has read its copy. In the new life the bootstrap secret is revoked. The disks are put back while the stations are down.
The revoked secret gets 200 for an order, and for the lists. Guarantee 9 says that no replica lets it read the ledger.

**Cause.** Such disks say that their copy is read. The fix of bug 505 doubted that only at administrators' routes.

**Fix.** The same doubt now stands before each read but the status, the metrics, the versions, the stations and the rosters (`vouchInHalt` in `web/vouch.go`).
A reader waits for the new reading if the stations are heard, and is otherwise asked for proof of the keys, so that `motion list` and `vote` still work.

**Cost.** If a loss was accepted and all replicas restart before the life begins, desks and the console can read nothing until it does.

**Tests.** `TestDisksFromAHaltShowARevokedSecretOnlyTheStatusAndTheRosters` walks the router. The script is `bench/bugs/1230-mid-halt-disks-show-a-revoked-secret-the-orders/run`.

## Bug 1231

A reading of a keeper never ended while a leader added pieces faster than the round trip to it.

**How it shows.** An old site goes on taking 60 orders a second, and the five stations are 20 to 600 ms away. The new site says `is being read back` for as long as that lasts, and `boreal recover` gets 503.
That error says that the stations may be gone for good, and so steers the operator to `--accept-loss`. The reading ended within 5 s of the last order.
39a8fefa has the same race, but sends a station one piece a round trip, and its reading ended after 6 s (one run).

A new life did the same to itself. A far station that was read late stayed `unread` while the nation was busy, and meanwhile no order or deed is deleted.

**Cause.** `readOn` (`offsite/read.go`) ended only at an empty answer.

**Fix.** A keeper's answer says where its copy ends just now, and a reading stops at the first such end. What an old site adds later is read by the next one, and the last comes after the seal.

| option | why not |
|---|---|
| Stop at the head that the keeper showed first | After damage the same head is stored twice, and the pieces that mend the damage lie between the two. |
| Stop at an answer that is not full | Each file's last answer is short too. |

**Left.** A station of wire 13 doesn't say where it ends, so it is read as under 39a8fefa. It is also sent one piece at a time, as then.

**Tests.** `TestANewLifeBeginsBesideABusyOldSiteWithAllThatItConfirmed` and `TestABusyNewLifeFinishesReadingAFarStation`. The script is `bench/bugs/1231-a-busy-old-site-keeps-the-copy-unread/run`.
