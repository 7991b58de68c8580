# Known bugs

Every bug that was known in commit a16cec8c, or has been found since. Models found them all. Each number links to the bug's story and its tests.
[The index](index.md) has the bugs that were fixed earlier. [Bug 551](bug-551-what-the-held-back-work-showed.md) stood for several, which are listed by their own numbers.

What each fix costs is in its file, and [what they cost together](../what-the-fixes-cost.md) has its own. [Leads](leads.md) has what testers saw once, or had no time for.

## Open

Each has a test that is expected to fail. Some are fixed in part, and the [known issues](../../docs/known-issues.md) say what is left.

| bug | what was reported |
|---|---|
| [60](bug-60-checks-that-excuse.md) | The auditor and the simulator excused real violations |
| [107](bug-107-strangers-handshakes.md) | Nothing bounds the processor time of strangers' handshakes |
| [129](bug-129-deeds-that-nobody-signs.md) | A gift was debited though no quorum would sign it, and a deed that was a day late stayed pending for ever |
| [201](bug-201-a-change-of-key-undoes-a-reinstatement.md) | A change of key undid a reinstatement that was open beside it |
| [271](bug-271-a-burst-on-a-deep-queue.md) | A burst on a link with a deep queue looks like a cut |
| [515](bug-515-a-proof-outgrows-its-contact.md) | A granted order's proof can outgrow its last contact |
| [520](bug-520-work-in-a-blackout.md) | A satellite worked in a blackout |
| [521](bug-521-safe-mode-in-a-cut.md) | A nation alone can't task a satellite that has restarted |
| [543](bug-543-a-majority-that-is-not-the-pair.md) | A sound majority answers nothing while one of a pair is away |
| [581](bug-581-one-failed-read-condemns-a-disk.md) | One failed read at a start condemned a sound disk |
| [630](bug-630-four-of-five-never-pair.md) | Five replicas with one long dead stop when two others restart |
| [655](bug-655-a-new-life-lost-the-era.md) | After a setting of the time, a second recovery dropped a blackout |
| [683](bug-683-two-branches-lose-settings.md) | After an unnoticed rollback, the first branch's blackout and policy were dropped |
| [710](bug-710-a-restored-nation-holds-safe-mode.md) | A restored nation keeps a satellite in safe mode |
| [814](bug-810-what-the-fixes-of-blackouts-broke.md) | A moved station's old process flies on for a partner of ledger 42 |
| [933](bug-933-newer-disks-take-an-ending-back.md) | The newer disks take back an ending that a halted nation has shown |
| [981](bug-981-no-time-after-256-deeds.md) | A lender that has made 256 deeds for an hour lends no more of it |
| [983](bug-983-away-for-over-a-week.md) | After a week away, partners' old orders never come, and deeds stay in transit |
| [984](bug-984-two-crashes-before-a-pair.md) | A sound majority answers nothing after two crashes close together |
| [986](bug-986-own-quota-waits-for-a-loan.md) | An order that fits the nation's own quota waits for a loan |
| [989](bug-989-four-round-trips.md) | On a slow link, a new connection takes longer than the 10 s |
| [762](bug-762-a-pause-cost-a-mirror-its-history.md) | A replica that was paused as it started never got its siblings' history of partners' orders |
| [163](bug-163-a-freeze-without-a-signal.md) | An order was `executed` though its satellite was frozen |
| [1580](bug-1580-old-keepers-drop-a-backups-settings.md) | A backup's last confirmed settings are dropped if the keepers' disks have gone back in time |
| [1570](../the-world-a-fourth-time.md#the-returns) | In the worldwide Accord, partners' orders show up to 16 s after a return |
| [1520](bug-955-a-backup-revives-a-lift.md#what-is-left-bug-1520) | A backup revives a change of the roster that was never confirmed |

## Open, with no test

These have neither a whole fix nor a test that is expected to fail.

| bug | what was reported |
|---|---|
| [511](bug-511-refusals-that-looked-false.md) | Some final refusals may have been false, which is not reproduced |
| [540](bug-540-a-nation-silent-for-29-s.md) | A nation answered nothing for 29 s |
| [550](bug-550-four-tests-that-failed-in-ci.md) | Four tests failed in CI; on a slow disk, an upgrade still holds an order for over 5 s |
| [554](bug-550-four-tests-that-failed-in-ci.md) | Three tests failed once, for no known cause |
| [665](bug-551-what-the-held-back-work-showed.md#bug-665) | One refusal called a lender silent that was within reach |

## Fixed down to a limit

No design can fix the rest, and each file has the proof.

| bug | what was reported |
|---|---|
| [500](bug-500-a-late-copy-of-a-write.md) | A late copy of a write undid a later decision |
| [988](bug-988-a-full-keeper-drops-young-pieces.md) | A full keeper drops pieces that it has just confirmed |
| [1500](bug-1500-grants-that-did-not-run.md) | An owner's clock that was ahead cost orders that were on board |

## Fixed

| bug | what was reported |
|---|---|
| [982](bug-982-late-sealing-in-a-flood.md) | In a flood, grants are sealed only for their last contacts |
| [1030](bug-1030-a-burst-for-the-best-angle-waits.md) | Since the fix of bug 980, a burst of orders for `best_angle` can wait over 20 s if most passes have no room |
| [1125](bug-1125-an-order-borrows-a-second-at-a-time.md) | While leaders keep changing, an order borrows a second at a time, and has no answer for over 10 s |
| [1090](bug-1090-what-the-refill-leaves.md) | A keeper that returns over a week into a new life counts as read, but its orders are skipped |
| [1091](bug-1090-what-the-refill-leaves.md) | New disks at the stations get no older write ids, so after a recovery a late copy lifts a later blackout |
| [1092](bug-1090-what-the-refill-leaves.md) | A new life doesn't copy the open orders that it read back, so a second recovery from new disks lacks them |
| [1093](bug-1090-what-the-refill-leaves.md) | A leap of a station's clock drops young files, if the station has had a longer outage |
| [1020](bug-1020-what-a-station-keeps.md) | A lightly loaded station with little free disk refused every piece |
| [173](bug-173-windows-in-the-past-after-a-thaw.md) | Just after a thaw, orders got windows hours in the past |
| [284](bug-284-two-branches.md) | A rollback that a start did not notice |
| [303](bug-303-a-rollback-past-a-delivered-loan.md) | A lender that is rolled back past a delivered loan grants its seconds again |
| [370](bug-370-asks-behind-a-backlog.md) | A returning nation's asks went unanswered |
| [375](bug-375-elections-that-feed-themselves.md) | Each election caused the next |
| [380](bug-380-a-deed-that-only-a-third-nation-has.md) | A deed counted at a third nation, and stayed pending at its giver |
| [381](bug-381-a-late-timetable-in-the-simulator.md) | The simulator gave a station a timetable that had been replanned |
| [382](bug-382-safe-mode-without-a-restart.md) | New mandates put a satellite back into safe mode |
| [400](bug-400-a-late-mirror-counted-as-current.md) | A late mirror counted as current |
| [410](bug-410-lane-numbers-that-the-copy-lacked.md) | The copy lacked the new lane number of a sealed order that an urgent one had passed |
| [420](bug-420-one-token-filled-the-waitlist.md) | One token's flood could fill the waitlist for all |
| [421](bug-421-a-ruling-took-no-room.md) | The auditor gave a ruling no room on the uplink |
| [501](bug-501-a-killed-ledger-opens-in-no-release.md) | A ledger that was killed opened in no later release |
| [502](bug-502-the-last-second.md) | A nation answers before its stations have the answer |
| [503](bug-503-a-restore-skips-the-log.md) | A restore from a folder dropped writes that were in its log |
| [504](bug-504-a-new-life-lost-the-policy.md) | A new life lost the policy, and then deleted orders |
| [505](bug-505-a-revoked-secret-came-back.md) | A revoked secret worked again after `node found` |
| [506](bug-506-a-keeper-confirmed-what-it-lacked.md) | A keeper confirmed what it had not flushed, and took a read error for the end |
| [507](bug-507-closures-that-were-read-late.md) | A new life dropped the closures and orbits that it read late |
| [508](bug-508-the-mark-of-a-crash-is-erased-too-soon.md) | The mark of a store's crash was erased before the scrub |
| [509](bug-509-up-drains-with-an-old-secret.md) | After a restore, `up` stopped without draining |
| [512](bug-512-no-time-for-an-uncleared-hour.md) | After a lender's new life, partners get a final `no_time` for seconds that nobody has granted |
| [513](bug-513-an-incomplete-list.md) | An incomplete list did not say so |
| [510](bug-510-a-lift-that-stays-on-the-ground.md) | Partners grant windows that a lifted blackout still closes on board |
| [514](bug-514-a-flush-on-board-cost-windows.md) | A slow disk on board cost windows and receipts |
| [516](bug-516-a-brief-silence-cost-the-best-angle.md) | A lender's brief silence cost an order its best angle |
| [517](bug-517-direct-too-soon.md) | The status said `direct` just before an order was refused for that partner |
| [518](bug-518-slow-commits-are-blamed.md) | `cutoff_too_close` with no fault, and a slow refusal |
| [519](bug-519-old-stations-are-not-named.md) | A refusal didn't say that the stations were too old |
| [522](bug-522-a-promised-loan-blocked-own-quota.md) | An order that awaited a loan blocked the nation's own quota |
| [523](bug-523-a-bar-kept-loans.md) | A borrower whose policy barred a partner kept its loans |
| [524](bug-524-a-batch-out-of-turn.md) | A copy of a waiting order let the rest of its batch overtake |
| [525](bug-525-data-that-nobody-received.md) | Data counted as down too soon |
| [526](bug-526-missed-forced-elements.md) | A partner missed forced elements, and a replan spoils an order too soon |
| [530](bug-530-a-retry-after-the-fleet-grew.md) | After a costlier imager was added, a retry got `id_reused` |
| [531](bug-531-a-link-drops-the-filter.md) | A STAPI link drops the filter's limits |
| [532](bug-532-a-watch-of-data-never-ended.md) | `order watch --data` never ended once the data was `unknown` |
| [533](bug-533-a-satellites-list-lacked-refusals.md) | A satellite's list lacked some of its refused orders |
| [534](bug-534-joined-orbit-files.md) | Joined files of orbits, an empty OMM, and a raw control character |
| [535](bug-535-a-dropped-deadline-passed-for-a-retry.md) | A command that dropped `--not-after` passed for a retry |
| [536](bug-536-a-slow-upload-of-orbits.md) | A file of orbits that took over 5 s to send was never loaded |
| [537](bug-537-documents-that-disagreed.md) | The documents contradicted each other, or the program |
| [538](bug-538-the-console-orders-twice.md) | The console orders an image twice |
| [539](bug-539-untrue-screens.md) | The console states what it can't know |
| [541](bug-541-carried-to-any-address.md) | A partner is carried to an address of its choice |
| [542](bug-542-relayed-questions-used-up-a-limit.md) | Relayed questions about keys used up the relay's own limit |
| [552](bug-380-a-deed-that-only-a-third-nation-has.md) | New simulator seeds failed CI now and then, by bugs 380 and 381 |
| [553](bug-553-checks-that-were-weakened.md) | Checks had been weakened |
| [560](bug-560-a-moved-replica-votes-twice.md) | A moved replica votes twice |
| [561](bug-561-a-replaced-only-replica-grants.md) | A nation's only replica grants after it was replaced |
| [562](bug-562-revoked-in-parts.md) | A nation that was revoked in parts commanded an added satellite |
| [563](bug-563-a-change-of-key-lifted-a-revocation.md) | A change of key lifted a revocation on an added satellite |
| [564](bug-564-a-queued-order-used-up-the-deeds.md) | A queued order borrowed and gave back until its nation had no deeds left |
| [565](bug-565-a-floor-withholds-an-idle-loan.md) | A floor withholds an idle loan |
| [566](bug-566-an-old-count-of-the-floor.md) | A lender judged loans by a floor that was two minutes old |
| [567](bug-567-a-refusal-on-old-terms.md) | A final refusal rested on a policy that the lender had dropped |
| [568](bug-568-a-gift-was-sent-back.md) | A gift was sent back to repay a loan |
| [569](bug-569-a-steady-desk-kept-loans.md) | Orders with no deadline kept every loan on their satellite |
| [570](bug-570-a-reserve-kept-seconds-away.md) | A lender with a reserve never got its seconds back |
| [571](bug-571-a-reserve-counted-loans.md) | A reserve held back a loan, and let the nation's own share go |
| [572](bug-572-a-floor-in-a-blackout.md) | A lender kept its floor on a closed satellite |
| [573](bug-573-an-offer-that-a-floor-withholds.md) | An opportunity stays `borrow` though a floor withholds it |
| [574](bug-574-a-stale-fleet-denies-an-order.md) | A replica that had missed an added satellite denied an accepted order |
| [575](bug-575-a-watch-that-lags-says-alive.md) | A follower that lagged kept its watches open, and said that it was ready |
| [576](bug-576-paging-and-a-retried-order.md) | A paged list missed an order that was tried again, or had it twice |
| [577](bug-577-no-event-when-a-loan-is-confirmed.md) | A watch sent no event when an order's loan was confirmed |
| [578](bug-578-stapi-required-parameters.md) | STAPI refuses two parameters that its schema requires |
| [579](bug-579-a-failed-recover-halted.md) | A `boreal recover` that failed had halted the nation |
| [580](bug-580-a-hung-disk-and-a-roster-stop-a-nation.md) | One hung disk and a partner's roster stopped a nation at its next restart |
| [582](bug-582-a-fleet-change-before-the-partners-are-heard.md) | A change of the fleet was refused just after the founding |
| [583](bug-583-reinstated-during-a-cut.md) | A nation that is reinstated during a cut refuses its own quota |
| [584](bug-584-a-grant-on-a-promise.md) | An order was granted on a loan that was only promised |
| [600](bug-600-a-lost-best-angle.md) | A moment's silence cost a desk its best angle |
| [605](bug-605-a-watch-test-raced-the-leader.md) | A test of watches failed on a busy machine |
| [606](bug-606-a-401-for-a-closing-that-took-effect.md) | A closing that took effect could be answered 401 |
| [615](bug-615-a-late-revocation-hit-a-namesake.md) | A revocation that was read late overwrote a new token of the same name |
| [625](bug-625-a-lag-that-vanishes.md) | A restart ends the alert for a stale partner |
| [626](bug-626-the-race-detector-crashed.md) | The race detector crashed in CI, and two tests were out of date |
| [627](bug-627-a-return-that-never-arrived.md) | A simulated return never reached its lender |
| [631](bug-631-own-orders-count-as-room.md) | A busy lender keeps no floor |
| [632](bug-632-a-short-cut-closes-a-lane.md) | A cut of three seconds closes a lane for up to an hour |
| [633](bug-633-a-missed-reinstatement.md) | A missed reinstatement caused false final refusals |
| [634](bug-634-a-long-cut-erases-the-mirror.md) | After a cut of over a week, nations erase the orders that they had of the other side |
| [635](bug-635-a-second-vote-is-dropped.md) | A vote that is cast again gets 200, and does nothing |
| [636](bug-636-a-lapse-split-a-majority.md) | A vote that was cast again split a later majority |
| [637](bug-637-a-short-cut-spoils-grants.md) | An outage that is announced in a short cut expires grants hours early |
| [640](bug-640-stapi-rejects-what-may-have-run.md) | STAPI calls an order `rejected` that may have run |
| [641](bug-641-open-lifts-other-blackouts.md) | The console's Open lifts other blackouts than its row's |
| [642](bug-642-a-satellites-watch-lacked-refusals.md) | A satellite's watch had no event for some of its refused orders |
| [643](bug-643-a-pages-link-orders-none-of-it.md) | A STAPI page's link can order none of its opportunities |
| [644](bug-644-a-retired-satellite-alarms.md) | A retired satellite raises its alarm for good |
| [645](bug-645-passes-without-timetables.md) | The list of passes is incomplete, and doesn't say so |
| [646](bug-646-one-token-took-every-watch.md) | One token took every watch, and other desks hung |
| [647](bug-647-the-console-misses-a-satellite.md) | An open console doesn't learn of an added satellite |
| [650](bug-650-set-time-after-a-roster.md) | Setting the time back, after any change of a roster, kills the nation |
| [651](bug-651-set-time-doubles-a-satellite.md) | Setting the time back doubles each added satellite |
| [652](bug-652-an-upgrade-without-the-stations.md) | `upgrade apply` stopped a nation whose stations were down |
| [653](bug-653-relist-in-an-old-file.md) | `relist` in an old file, and a new charter key, undo confirmed changes |
| [654](bug-654-the-steps-for-a-stolen-roster.md) | The steps for a stolen roster lead to a `boreal recover` that can't work |
| [656](bug-656-rosters-that-were-not-saved.md) | A station that failed to save its rosters takes a replaced key again |
| [657](bug-657-an-id-that-was-used-again.md) | A recovery dropped or hid an order whose id had been used before |
| [658](bug-658-a-moved-station-gets-no-copy.md) | A moved station gets no copy while its old process runs |
| [659](bug-659-a-closure-while-ahead.md) | A `close` while the time is ahead erases earlier blackouts |
| [661](bug-661-a-call-outlived-its-node.md) | A call to a partner outlived its node |
| [662](bug-662-a-large-share-ran-out-of-room.md) | A nation with a large share ran out of room for deeds |
| [663](bug-663-the-copy-lacks-orders-of-ledger-40.md) | The copy lacks the orders that ended under ledger 40 |
| [680](bug-680-a-restore-keeps-what-never-committed.md) | A restore from a deposed leader's folder kept writes that were never committed |
| [664](bug-551-what-the-held-back-work-showed.md#bug-664) | Earmarks stood for up to 2.8 s on a starved machine |
| [681](bug-681-the-migration-kept-records-of-doubles.md) | The first migration for bug 651 left deeds, blackouts and ended orders |
| [682](bug-682-an-old-backup-outranked-the-copy.md) | A second life's backup of ledger 42 outranked the copy |
| [684](bug-684-a-late-policy-undoes-the-new-lifes.md) | A policy that was read late undid what the new life had set |
| [685](bug-685-a-doubles-queued-order-stops-a-recovery.md) | A queued order for a doubled satellite stopped a later recovery |
| [690](bug-690-a-new-life-forgot-write-ids.md) | A new life forgot the ids of writes |
| [691](bug-691-a-repeat-at-a-replaced-replica.md) | A nation's only replica failed a repeat of the change that replaced it |
| [700](bug-700-a-given-loan-went-to-and-fro.md) | Borrowed seconds that were given away went to and fro |
| [701](bug-701-a-fresh-orbit-closes-a-lane.md) | Fresh elements closed a lane up to an hour early |
| [720](bug-680-a-restore-keeps-what-never-committed.md#a-fix-that-was-undone) | A fix of bug 680 deleted one branch's confirmed orders, and was undone |
| [721](bug-680-a-restore-keeps-what-never-committed.md#a-fix-that-was-undone) | That fix also deleted the last orders of a folder that was found late |
| [730](bug-730-two-branches-with-one-hash.md) | Two branches of a ledger could have the same hash |
| [731](bug-731-a-halted-ledger-confirmed-a-retry.md) | A halted ledger confirmed what its stations never took |
| [760](bug-760-a-pause-was-taken-for-silence.md) | A pause at a start hid a rollback |
| [761](bug-760-a-pause-was-taken-for-silence.md) | A pause ended a halted nation's wait for its copy |
| [776](bug-776-a-reserve-keeps-a-loan-after-a-gift.md) | After a gift, a reserve withheld an idle loan from its lender |
| [781](bug-781-a-moved-station-vouched.md) | A moved station's old process vouched for a disk from before the move |
| [783](bug-788-an-unchecked-ledger-ended-orders.md) | A nation on old disks answered reads before it had heard a station |
| [788](bug-788-an-unchecked-ledger-ended-orders.md) | It said that an executed order never ran |
| [789](bug-788-an-unchecked-ledger-ended-orders.md) | It confirmed a cancellation, and the order ran |
| [793](bug-793-a-floor-on-a-silent-satellite.md) | A lender keeps its floor on a satellite that it lists as silent |
| [800](bug-800-holes-in-the-quorum.md) | A new key hid a rollback from every station |
| [801](bug-800-holes-in-the-quorum.md) | Both stations that held an order could be removed |
| [802](bug-800-holes-in-the-quorum.md) | A halted nation confirmed revocations and policies that no station had |
| [803](bug-800-holes-in-the-quorum.md) | A confirmed change of the roster was lost with the disks |
| [804](bug-800-holes-in-the-quorum.md) | An emptied station of ledger 42 vouched for the old ledger that filled it |
| [805](bug-800-holes-in-the-quorum.md) | A nation that was founded again took two empty stations for a quorum |
| [806](bug-800-holes-in-the-quorum.md) | A halted nation that lacked a quorum showed old settings |
| [807](bug-800-holes-in-the-quorum.md) | A station whose copy had a damaged end counted as whole |
| [786](bug-786-a-watch-missed-a-halt.md) | A watch stayed open across a halt |
| [790](bug-790-a-nation-without-stations-seemed-up.md) | A lender debited loans for a witness that lacked its stations |
| [791](bug-790-a-nation-without-stations-seemed-up.md) | Orders waited for a lender that lacked its stations |
| [745](bug-745-an-answer-to-a-short-hail.md) | An order that ran on time ended `time_unsure`, after a slow commit on board |
| [746](bug-746-a-contact-within-another.md) | A contact within another cost that one its earlier seconds of downlink |
| [750](bug-750-stations-by-name.md) | A station's name failed for a namesake, and in a repeated removal |
| [751](bug-751-a-seal-key-of-zeros.md) | `fleet add` took a seal key to which nothing can be encrypted |
| [752](bug-752-far-dates.md) | A closure until the year 9999 got a misleading error, and a retirement could lie years back |
| [753](bug-753-a-token-with-a-byte-order-mark.md) | A token from a file with a byte-order mark was only "not a token" |
| [755](bug-755-the-host-took-the-processors.md) | CI failed while its host withheld the processors |
| [756](bug-756-slow-stations-got-smaller-pieces.md) | A busy nation with slow stations confirmed nothing |
| [757](bug-756-slow-stations-got-smaller-pieces.md#bug-757-the-auditor-blamed-a-repeated-cancellation) | The auditor blamed a repeated cancellation |
| [758](bug-756-slow-stations-got-smaller-pieces.md#bug-758-a-piece-of-the-copy-silenced-a-partner-on-a-thin-link) | A piece of the copy silenced a partner on a thin link |
| [770](bug-770-a-lifted-blackout-in-a-backlog.md) | A returning nation lost its orders to a blackout that was lifted long before |
| [771](bug-771-a-reinstatement-swaps-blackouts.md) | A pilot's reinstatement dropped its stand-in's blackout, and brought back one that nobody could lift |
| [772](bug-772-a-missed-lifting.md) | A nation that had missed a lifting refused its own quota for good |
| [775](bug-775-a-lifted-outage-closes-a-lane.md) | An outage that was lifted left a lane closed 50 minutes early |
| [780](bug-780-a-moved-station-jams-its-contacts.md) | A moved station's old process jammed its contacts |
| [773](bug-773-a-floor-after-a-retirement.md) | A lender kept its floor on seconds after a retirement |
| [774](bug-774-a-floor-counts-a-closed-station.md) | A lender's floor counted contacts that its own outage had called off |
| [782](bug-782-a-wait-ends-on-a-namesake.md) | `order submit --wait` said that an order did not run, and then it ran |
| [784](bug-784-an-upgrade-from-42-without-the-stations.md) | `upgrade apply` still stopped a nation of ledger 42 whose stations were down |
| [785](bug-785-one-replica-silences-alerts.md) | One replica that was out of touch silenced alerts |
| [787](bug-787-a-second-press-closes-twice.md) | A second press of the console's Announce was a second write |
| [792](bug-792-a-silent-station-cost-the-best-angle.md) | A silent station cost an order its best angle, and the grant didn't say so |
| [810](bug-810-what-the-fixes-of-blackouts-broke.md) | An upgrade revived a former stand-in's blackout |
| [811](bug-810-what-the-fixes-of-blackouts-broke.md) | After an upgrade, a lifted blackout spoiled orders |
| [871](bug-870-after-a-new-life-or-a-removal.md) | A removed station stays closed |
| [930](bug-930-a-recovery-cancels-a-spoiled-order.md) | After a loss of disks, an order that a blackout had spoiled ends `cancelled` |
| [932](bug-932-a-restart-refuses-beside-an-unread-gift.md) | Just after a restart, a final refusal overlooks a gift |
| [934](bug-934-a-receipt-before-the-copy-cancels.md) | A receipt that comes before the copy ends a spoiled order `cancelled` |
| [950](bug-950-rosters-without-a-quorum.md) | A change of the roster that no station has is confirmed, and can be lost |
| [951](bug-950-rosters-without-a-quorum.md) | Old disks that have heard no station list a replaced key and a removed station |
| [952](bug-950-rosters-without-a-quorum.md) | In a cut, disks from before the first change of key don't halt, so no order can be read |
| [812](bug-810-what-the-fixes-of-blackouts-broke.md) | A cut-off nation kept a blackout that the satellite had reported lifted |
| [813](bug-810-what-the-fixes-of-blackouts-broke.md) | A second restart in safe mode had queued orders granted |
| [830](bug-830-blackouts-across-an-upgrade.md) | Lifting a dead blackout of ledger 42 closed a satellite |
| [831](bug-830-blackouts-across-an-upgrade.md) | Across an upgrade, an order ran in a stand-in's blackout |
| [886](bug-886-forced-elements-come-back.md) | A returning pilot's forced elements replaced its stand-in's fresher ones |
| [953](bug-953-after-a-change-of-stations.md) | After a station's removal, `boreal up` no longer starts |
| [954](bug-953-after-a-change-of-stations.md) | One station of three confirms a change of stations, which is lost with it |
| [955](bug-955-a-backup-revives-a-lift.md) | A second recovery, from a backup that was taken without stations, revives a lift that was never confirmed |
| [956](bug-956-up-and-an-unsaved-roster.md) | `boreal up` fails after a replica's new key or a station's new address, unless the roster was saved |
| [960](bug-960-a-final-refusal-for-safe-mode.md) | A final refusal blamed safe mode, and named nobody |
| [821](bug-800-holes-in-the-quorum.md) | A nation whose start had read no quorum seemed up to its partners |
| [855](bug-855-a-late-second-press.md) | A late second press of Announce counted from the first |
| [859](bug-855-a-late-second-press.md) | Two unanswered announcements, pressed again, gave a doubled blackout |
| [822](bug-800-holes-in-the-quorum.md) | A halted nation confirmed a replica's new key that no station had |
| [820](bug-800-holes-in-the-quorum.md) | A halted nation denied a live token, and confirmed one that was then lost |
| [823](bug-800-holes-in-the-quorum.md) | Disks from four keys ago ignore every station's head |
| [832](bug-832-a-halt-confirmed-writes.md) | A halted nation confirmed a station's new key that was then lost |
| [890](bug-890-a-halt-ended-orders-that-ran.md) | A halted nation ended an order `no_record`, which then became `executed` |
| [844](bug-844-late-receipt-cancels-unasked.md) | A late receipt cancelled an order that nobody had cancelled |
| [845](bug-845-restart-refuses-on-a-dropped-policy.md) | Just after a restart, a final refusal rested on a bar that the lender had lifted |
| [846](bug-846-quick-restart-refuses-on-a-lifted-blackout.md) | After a quick restart, a final refusal rested on a lifted blackout |
| [856](bug-856-a-search-and-a-watch-from-old-disks.md) | STAPI's search answered from old disks |
| [860](bug-856-a-search-and-a-watch-from-old-disks.md) | A halted nation's watch answered from old disks |
| [857](bug-857-without-most-stations.md) | `boreal backup` failed while most stations were down |
| [858](bug-857-without-most-stations.md) | Without most stations, the alert said that there was no leader |
| [970](bug-970-small-untruths-at-the-doors.md) | The Go client's lists dropped the mark `incomplete` |
| [971](bug-970-small-untruths-at-the-doors.md) | A write that was never sent was said to be in doubt |
| [972](bug-970-small-untruths-at-the-doors.md) | The zero time on the command line closed a satellite with no end |
| [973](bug-970-small-untruths-at-the-doors.md) | A key file with a byte-order mark was called no key |
| [974](bug-970-small-untruths-at-the-doors.md) | A request whose own time ran out blamed the stations |
| [940](bug-940-the-console-did-something-else.md) | A second press of Announce said so, though another desk had lifted the first |
| [941](bug-940-the-console-did-something-else.md) | The console gave a key to another station than the chosen one |
| [942](bug-942-a-retry-from-old-disks.md) | While its copy was read, a halted nation answered a retry from old disks |
| [943](bug-943-sums-of-an-incomplete-list.md) | The sums of loans hid that deeds may be missing |
| [944](bug-944-a-foreign-tle.md) | Another operator's TLE failed a whole catalogue |
| [945](bug-945-a-final-no-from-old-disks.md) | Old disks gave a final no to the repeat of a saved order |
| [840](bug-840-floor-keeps-loan-after-gift.md) | A nation at its floor keeps an idle loan from a partner to which it had made a gift |
| [841](bug-841-gift-that-was-lent-repays-a-loan.md) | An unused gift that was lent on and came back is sent to its giver to repay a used loan |
| [842](bug-842-reserve-keeps-loan-after-loan.md) | A nation that has lent part of an hour keeps a third nation's idle loan as its reserve |
| [843](bug-843-gift-is-paid-from-a-loan.md) | A gift of both seconds and energy is paid from an idle loan, which then never goes back |
| [980](bug-980-the-edge-of-a-pass.md) | `best_angle` gets the edge of a pass once many are full |
| [987](bug-987-a-time-set-in-a-halt.md) | A time that is set during a halt halts the newer disks |
| [1000](bug-1000-keys-and-damaged-folders.md) | A key that could not be read was skipped in silence |
| [1001](bug-1000-keys-and-damaged-folders.md) | A restore did not scrub a folder that bore the mark of a crash |
| [1002](bug-1000-keys-and-damaged-folders.md) | A damaged log blocked a restore from a folder whose state was sound |
| [1010](bug-1010-a-new-key-revives-a-blackout.md) | A pilot's new key revives a lifted blackout at a cut-off nation, and spoils its orders |
| [1011](bug-1011-overruled-elements-stay.md) | A partner that was away over a reinstatement keeps elements that the pilot has overruled |
| [1021](bug-1020-what-a-station-keeps.md) | After the stations' disks are replaced in turn, a recovery lacks ended orders of over a week ago |
| [1022](bug-1020-what-a-station-keeps.md) | After a leap of its clock and an outage, a station drops young pieces |
| [1023](bug-1020-what-a-station-keeps.md) | `boreal up` fails after a station is added whose key it lacks |
| [1041](bug-1041-a-stalled-loan-makes-a-refusal-final.md) | A lender whose loan has stalled refuses its own order for those seconds for good |
| [1060](bug-1060-a-contact-that-was-planned-later.md) | The auditor blames a nation for a contact that it planned only after the refusal |
| [1061](bug-1061-one-sightings-revocation-is-overlooked.md) | An order for a place is planned again and again if a revocation on one of its satellites may have been lifted |
| [1081](bug-1081-an-own-stalled-deed-holds-an-order.md) | Since the fix of bug 1041, an order for the seconds of a nation's own stalled deed waits 10 s |
| [1120](bug-1120-lifted-blackouts-close-the-time-between.md) | More than eight lifted blackouts close all the time between them |
| [1121](bug-1121-a-simulated-witness-knows-too-much.md) | A simulated witness records a deed on a satellite that its ledger lacks, and panics |
| [1122](bug-1061-one-sightings-revocation-is-overlooked.md) | An order for a place that lacks quota is queued late, as `search_incomplete` |
| [1100](bug-1100-profiles-repeats-and-claims.md) | With a profile that omits `nation`, `--nation 0` acts as another nation |
| [1101](bug-1100-profiles-repeats-and-claims.md) | A token that ends in a carriage return is retried until the timeout |
| [1102](bug-1100-profiles-repeats-and-claims.md) | A profile with a byte-order mark is refused |
| [1103](bug-1100-profiles-repeats-and-claims.md) | `AllClaims` gives a list as whole that may lack a partner's orders |
| [1104](bug-1100-profiles-repeats-and-claims.md) | `close --from 14:00`, repeated after 14:00, closes the next day |
| [1105](bug-1100-profiles-repeats-and-claims.md) | A second press of Vote casts no vote, and says nothing |
| [1106](bug-1100-profiles-repeats-and-claims.md) | Old disks show partners' orders to a revoked token |
| [1123](bug-1123-an-exec-loses-a-request-to-stop.md) | A satellite that is told to stop as it starts runs on, once in 10,000 starts on busy cores |
| [1080](bug-1080-a-second-load-says-published.md) | A second press of the console's Load can say "published", and load nothing |
| [1082](bug-1082-a-later-proposal-is-dropped.md) | Long after a proposal got 503, the console can drop a like one, and say that it has taken effect |
| [1130](bug-1130-what-a-new-life-undoes.md) | A new life undoes confirmed settings of its backup, if a life between had lost them |
| [1131](bug-1130-what-a-new-life-undoes.md) | The repeat of a write that a new life has undone is confirmed, and does nothing |
| [1132](bug-1132-a-folder-loses-its-last-confirmed-writes.md) | A restore from a folder drops its last confirmed writes, if a life between had lost them |
| [1150](bug-1150-whose-word-drops-a-folders-end.md#bug-1150) | Since the fix of bug 1132, a restore from a folder can apply a write that was never committed, if a station got a new disk in a life between |
| [1151](bug-1150-whose-word-drops-a-folders-end.md#bug-1151) | A restore from a folder drops its last confirmed writes, if a life between has removed the stations that had them |
| [1160](bug-1160-what-counts-as-a-loss.md#bug-1160) | A restore from a folder drops its last confirmed writes, if the dead stations that had them are removed during a halt |
| [1200](bug-1200-a-new-life-decides-again.md) | A new life decided a second time an order that was waiting on its old disks |
| [1230](bug-1230-a-reading-of-the-copy.md#bug-1230) | Disks from the middle of a halt showed a revoked secret the nation's orders |
| [1231](bug-1230-a-reading-of-the-copy.md#bug-1231) | A reading of the copy never ended beside a busy leader, so no new life began |
| [1330](bug-1330-keepers-and-their-log.md#bug-1330) | A ledger with only the charter took nine empty stations for all there are |
| [1331](bug-1330-keepers-and-their-log.md#bug-1331) | The log and its base filled a keeper's disk, and stopped the orders |
| [1332](bug-1330-keepers-and-their-log.md#bug-1332) | An empty or old ledger replaced its keepers' base before it halted |
| [1333](bug-1330-keepers-and-their-log.md#bug-1333) | A verification reported damage if its base was replaced meanwhile |
| [1334](bug-1330-keepers-and-their-log.md#bug-1334) | A verification took a former life's log for a ledger that differs |
| [1355](bug-1355-hearsay-of-forgotten-hours.md#bug-1355) | A forger that was found out as an hour turned could leave replicas with different stores |
| [1356](bug-1355-hearsay-of-forgotten-hours.md#bug-1356) | A forgery hid a true deed whose receiver was heard after the hour was forgotten |
| [1460](../a-recovery-tested.md#what-broke) | Replicas that a recovery had replaced passed on a deed that their keepers lacked |
| [1461](../a-recovery-tested.md#what-broke) | A recovery after a new life was refused |
| [1462](../a-recovery-tested.md#what-broke) | A nation whose replicas were each recovered halted |
| [1463](../a-recovery-tested.md#what-broke) | Replaced replicas showed confirmed orders as `unknown` |
| [1464](../a-recovery-tested.md#what-broke) | The status said too soon that the keepers had the log |
| [1375](bug-1375-two-more-seeds.md) | A log that lagged for ever kept an order in a blackout |
| [1376](bug-1375-two-more-seeds.md) | One simulator seed had no order that could be granted |
| [1531](bug-1530-found-in-recoveries.md#bug-1531) | Lenders debit loans that a witness in a new life will not sign |
| [1485](bug-1485-elections-put-off-a-refusal.md) | Elections put off a refusal that waited for news |
| [985](bug-985-a-whole-copy-needs-partners.md) | A nation whose stations have its whole copy still needs its partners' vote |
| [885](bug-885-a-former-stand-in-closes.md) | A former stand-in that lies can close a satellite |
| [931](bug-931-a-short-stop-refuses-on-a-lifted-blackout.md) | After a stop of two seconds, a final refusal rests on a lifted blackout |
| [1124](bug-1124-an-old-freeze-hides-a-slow-clock.md) | A satellite that was once frozen runs orders late when its clock is set back by as much |
| [1240](bug-1240-two-seeds.md) | The same, with no contact since the freeze |
| [1241](bug-1240-two-seeds.md) | A certificate in a reply took the room of a small owner's order, in its last contact |
| [1530](bug-1530-found-in-recoveries.md#bug-1530) | Orders that are on board are missed after a change of key |
| [1511](bug-1511-a-freeze-and-a-change-of-key.md) | After a change of key, a satellite that was frozen ran orders late though it had heard their owner |
| [1510](bug-1510-time-gained-before-the-start.md) | A nation gained time while a trial's clock had yet to start, and a satellite missed all its orders |
| [1040](bug-1040-old-disks-show-an-order-as-unsent.md) | Old disks show an order that is on board as not yet sealed |
| [1161](bug-1160-what-counts-as-a-loss.md#bug-1161) | Since the second fix of bug 1132, a restore from a folder can apply a write that was never committed, if a life between accepted a loss and lost nothing |

## Not a bug

| bug | what was reported |
|---|---|
| [660](bug-551-what-the-held-back-work-showed.md#bug-660) | A list of deeds drops `pending` before the giver has published the deed |
| [747](bug-747-a-retirement-and-a-running-order.md) | A retirement doesn't stop a running order |
| [870](bug-870-after-a-new-life-or-a-removal.md) | A new life drops open votes |
