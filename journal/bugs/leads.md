# Leads

Models that tested ledger 43 and its fixes left these. None has been repeated, or has a test.

## Seen once
- A console that is reloaded without a majority shows no page.
- A revocation that was lifted still counts towards revoking on added satellites. Voters are told.
- A lone replica was moved with no new key, both sites were started, and both halted.
- With slow disks and 19 kills on board, 338 of 1,146 grants ended `no_record`. Nobody compared that with ledger 42.
- On busy cores, a `partner_unreachable` took 6.4 s where 2 are promised ([bug 518](bug-518-slow-commits-are-blamed.md)).

## Only read
- Many refused writes with ids might push older pieces out of the keepers, since the fix of bug 690.
- A late ruling may shorten a retirement's week (bug 752).

## Since the stations' quorum
- With one station away for 8.5 days, one refilled and the third down, a recovery lacked an order of that age. Seen once.
- After a cut of over a week, partners' orders that were open as it began get 404. Seen once.
- `TestAFloodOfGrantsLosesNoneOfThem` missed 47 of 118,441 windows once, on overloaded cores. A grant's notice then left out the wait for the stations.
- A few loans in slots with gifts had not gone back after 43 s. A halted nation's audit trail omits lost entries without saying so.
- A watch keeps `overdue` after the time is set back.
- Read: a snapshot of running machines that is put back can show an order's earlier state for 3 s. Bug 680 remains for folders of ledger 42, and for nations with no station.
- Read: a cut-off nation that hears of an open-ended blackout from a satellite spoils even orders that were granted after its lift.

## On starved cores
- `TestAThawedNationTakesTheTimeFromItsStations` failed once with 60% of its cores taken away: a replica never took its clock to be behind. The cause is not known.
- With 80% taken away, six more trials failed, one of them with an untraced `no_record`.

## Not tried
The systemd units, a loss of power in an upgrade, and filling a real disk to test the rooms, whose sizes are only calculated. No tester has reached the triggers of bugs 380 and 541 on real processes, or aimed a run at the fixes of 518, 565 to 568, 570, 745, 746, 750 to 753, 785 and 787.

## At ledger 44
- Seen once: a halted nation shows a `sealed` order as `accepted`.
- After a new life, orders for one hour of one satellite waited 5 s and got `search_incomplete`, in two scenarios. That is not traced.
- Read: a second press of the console's Add may say "Done" though another desk has since removed that station.
- Read: the console shows voters neither a new life's number nor a satellite's seal key. An order or a gift with a time of day, whose first try never arrived, is for the next day if it is repeated after that time.
- Read: a rollback past data going `down` would go unnoticed. A held order that is executed before the copy is read may get no lane number.
- Not tried: removing a nation's last station in a cut, and then losing its disks.
- Read: since the fix of bug 1010, a thief's list under an earlier, unrevoked key can hide a blackout until the pilot's next contact. Since that of 1011, a once-revoked pilot that republishes its copy out of order could briefly put partners on older elements.
- A gift that takes borrowed seconds keeps them from their lender; two runs of `quota_load.py` showed 3 s and 69 s. Sending ended orders again may push open ones out of a partner's ring for a day.
- Deleting a spool's file under a running station stalled a recovery for as long as it was watched.
- Each refill of one station sends all orders to every keeper. Two grew a sound station's copy by 55%, and no figure for its disk allows for that.
- Read: a station whose new disk fails for over a week gets no second refill from the same leader (`refillPlanned`).
- Seen once: `boreal up` doesn't start after `change-replica` with a key that is kept elsewhere, and gives up after 120 s if such a station is one of its nation's two.
- Seen once: a queued order for a place keeps its first `satellite` when its reason changes, so it can show `behind_lane` beside a satellite on which the nation is only revoked.
- Read: the fix of bug 1122 doesn't apply while the queue is full. That of 1104 gives no date for an offset such as `2h`.
- Seen once, in `stale-epoch`: `paging` blamed a sound nation's list for serial 1705 before 1693. That order was a second attempt, which keeps its first place, so the checker may not have known the first serial.
