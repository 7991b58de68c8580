# Every bug that has a file

[The list of known bugs](README.md) sorts those since `a16cec8c` into open and fixed. [Most scripts that these pages name](deleted-scripts.md) are now only in the history.

- [Bug 1](bug-01-a-leader-that-is-elected-again.md): a leader that was elected again never resumed its duties.
- [Bug 2](bug-02-clocks-wrong-in-turn.md): two clocks that were wrong one after the other made orders run twice.
- [Bug 3](bug-03-histories-that-mix.md): disks from before and after a restore mixed.
- [Bug 4](bug-04-flags-left-on.md): a replica's `--vouch` or `--found` was left on.
- [Bug 4, on board](bug-04-satellite-founding.md): `--found` left on ran a cancelled order.
- [Bug 5](bug-05-a-restore-knows-that-it-is-one.md): a restored nation started out as if nothing were lost.
- [Bug 6](bug-06-windows-in-the-past.md): after all replicas restarted, orders got windows in the past.
- [Bug 7](bug-07-orders-for-a-place.md): orders for a place were refused while the nation's own quota was free.
- [Bug 8](bug-08-the-only-contact.md): an acknowledged order was never sent up.
- [Bug 9](bug-09-a-no-after-an-unknown-outcome.md): a final no could follow an unknown outcome.
- [Bug 10](bug-10-misread-input.md): input was misread on acts that can't be undone.
- [Bug 11](bug-11-whole-hashes.md): votes were matched by a 64-bit id.
- [Bug 12](bug-12-late-runs.md): a satellite whose clock was behind ran orders late.
- [Bug 13](bug-13-a-revocation-lost-with-the-disk.md): a revoked mandate's command ran after the satellite lost its disk.
- [Bug 14](bug-14-safe-mode-among-revoked-nations.md): one restart stopped a satellite for everyone, if half the nations were revoked on it.
- [Bug 15, on the ground](bug-15-a-nations-time.md): one wrong time was for ever, and deleted saved orders.
- [Bug 15, on board](bug-15-satellite-that-started-ahead.md): a satellite that started ahead stayed useless once it was set right.
- [Bug 16](bug-16-a-leader-that-reaches-nobody.md): a leader that could not reach the stations or the partners stopped its nation.
- [Bug 17](bug-17-hung-disks.md): a hung disk went unnoticed.
- [Bug 18](bug-18-thin-links-and-long-absences.md): a thin link never caught up, and a relay kept only a day.
- [Bug 19](bug-19-a-lender-that-blinks.md): an order was refused for good because a lender blinked.
- [Bug 20](bug-20-tests-that-fail-now-and-then.md): tests that failed now and then.
- [Bug 21](bug-21-refusals-that-saved-messages.md): orders were refused for quota that an idle partner held.
- [Bug 22](bug-22-untrue-reasons.md): refusals and expiries gave untrue reasons.
- [Bug 23](bug-23-a-batch-in-turn.md): a later order ran first, though the desk never asked for that.
- [Bug 24](bug-24-an-order-that-never-ends.md): a sealed order never ended.
- [Bug 25](bug-25-no-record.md): `no_record` was hidden, and given too freely.
- [Bug 26](bug-26-an-order-that-is-cut-short.md): an order was `executed` though its satellite died in its first second.
- [Bug 27](bug-27-stale-views.md): a stale or short view of partners passed for complete.
- [Bug 28](bug-28-overload-breaks-the-ten-seconds.md): desks were not turned away while partners fell behind.
- [Bug 29](bug-29-the-back-of-the-queue.md): only the oldest 2,048 queued orders were borrowed for.
- [Bug 30](bug-30-a-batch-that-is-sent-again.md): a batch of orders for places was never answered.
- [Bug 31](bug-31-replicas-that-never-rejoin.md): a slow disk never rejoined, and a restart stranded a restore.
- [Bug 32](bug-32-a-second-restart.md): with one replica dead, restarting a second stopped the nation.
- [Bug 33](bug-33-a-flipped-bit-in-a-page.md): one flipped bit hung a start, or dropped a record silently.
- [Bug 34](bug-34-lists-and-watches.md): lists and watches lost things silently.
- [Bug 35](bug-35-the-command-line-misreads.md): the command line misread, and hung.
- [Bug 36](bug-36-a-share-that-does-not-go-up.md): a segment within its owner's share did not go up.
- [Bug 37](bug-37-a-slow-nation.md): orders ran twice if all of an owner's replicas were behind.
- [Bug 41](bug-41-returned-loans.md): giving back a loan that later fell cost the borrower its own share.
- [Bug 42](bug-42-own-debits.md): a ruling refunded a nation's own debit.
- [Bug 43](bug-43-old-votes.md): old votes undid a revocation, changed a key in use, or revoked a nation.
- [Bug 44](bug-44-a-transfer-that-meets-a-revocation.md): a transfer that met a revocation was debited and never credited.
- [Bug 45](bug-45-a-third-nations-fork.md): a third nation's fork, or its withheld log, killed transfers between two honest ones.
- [Bug 46](bug-46-unsigned-deeds.md): unsigned deeds jammed.
- [Bug 47](bug-47-reissued-certificates.md): one voter stalled every ledger by reissuing a certificate, or raised its cut.
- [Bug 48](bug-48-backdated-deeds.md): the thief of a revoked key could backdate a deed.
- [Bug 49](bug-49-a-lender-that-lends-twice.md): a lender that lent the same seconds twice got two honest nations' orders acknowledged.
- [Bug 50](bug-50-strangers-stop-a-replica.md): callers with no key or token could stop a replica.
- [Bug 51](bug-51-a-lender-was-emptied.md): one borrower could leave a lender no share to task.
- [Bug 52](bug-52-a-pasted-target.md): a partner could have a satellite image another's secret target.
- [Bug 53](bug-53-a-partner-spoils-anothers-orders.md): a partner could make another nation's orders expire.
- [Bug 54](bug-54-a-partner-stalls-granting.md): a partner could stall a nation's granting, and bury the votes against it.
- [Bug 55](bug-55-callers-fill-memory.md): a station, a partner or a token could fill a replica's memory.
- [Bug 56](bug-56-a-satellites-log.md): a partner could fill a satellite's disk with its log.
- [Bug 56](bug-56-rooms.md): a partner or a token could fill the replicas' disks.
- [Bug 57](bug-57-a-partner-breaks-lists.md): a partner could make one list panic, and another endless.
- [Bug 58](bug-58-tokens-leak-or-never-end.md): tokens leaked, or could not be ended.
- [Bug 59](bug-59-a-stolen-charter-key.md): a stolen charter key could vote, fork and halt its nation for ever.
- [Bug 60](bug-60-checks-that-excuse.md): the auditor and the simulator excused real violations.
- [Bug 61](bug-61-false-claims.md): the documents made false claims, and cited tests that don't show them.
- [Bug 62](bug-62-failures-never-explained.md): four failures of `within_quota` were met by changing the checker, and never explained.
- [Bug 70](bug-70-a-run-that-is-lost-with-the-disk.md): an order that ran on a satellite whose disk was then lost ends `expired no_record`. It now says `ran: unknown`.
- [Bug 71](bug-71-most-disks-lost.md): if most of a nation's disks are lost or rolled back, saved orders are gone (open).
- [Bug 72](bug-72-a-revocation-not-yet-heard.md): a revoked nation's commands run until the satellite hears of it (a true limit).
- [Bug 73](bug-73-a-clock-within-the-leeway.md): an order can start early or late, by up to the leeway. That is now corrected or reported.
- [Bug 74](bug-74-a-backlog-too-large-for-its-link.md): a slow link or machine shows a backlog after more than 10 s (a true limit).
- [Bug 101](bug-101-away-for-over-a-week.md): away for over a week, a nation hears nothing through a relay.
- [Bug 102](bug-102-replicas-differ-over-the-queue.md): a replica that had restarted could differ from the others.
- [Bug 103](bug-103-a-slow-mirror-calls-itself-filled.md): a mirror that was slow to save called itself filled.
- [Bug 104](bug-104-days-of-doubt.md): days of large doubt made all of a nation's orders miss.
- [Bug 105](bug-105-a-gift-after-a-fallen-loan.md): a satellite refused an honest gift, once its giver had spent a loan that fell.
- [Bug 106](bug-106-a-replica-that-hears-no-partner.md): a replica that could call no partner didn't get their orders from its siblings.
- [Bug 107](bug-107-strangers-handshakes.md): nothing bounded the processor time of strangers' handshakes (partly open).
- [Bug 108](bug-108-a-reply-that-fills-its-share.md): a reply that filled its owner's share never went up.
- [Bug 109](bug-109-a-quiet-log-after-a-new-key.md): after a new key, a quiet log could not be relayed.
- [Bug 110](bug-110-a-reserve-is-given-back.md): giving a loan back took a nation below its reserve.
- [Bug 111](bug-111-a-gift-after-a-false-loan.md): a lender that spent what it had lent could spoil its borrower's gift to a third nation.
- [Bug 112](bug-112-loans-that-nobody-will-sign.md): a nation went on lending though open votes left it no quorum of witnesses.
- [Bug 113](bug-113-a-booking-waits-for-its-refresh.md): an order waits to be sent to the only station that can take it up.
- [Bug 114](bug-114-an-order-on-a-false-loan.md): an order on a false loan took the quota of one within the share.
- [Bug 115](bug-115-a-body-that-breaks-off.md): the Go client gave a final 400 for a batch that was granted.
- [Bug 116](bug-116-a-search-by-a-wrong-clock.md): one replica's wrong clock had orders for places refused for good.
- [Bug 117](bug-117-a-policy-undoes-another.md): a change of the policy undid another that it didn't touch.
- [Bug 118](bug-118-acting-as-another-nation.md): the command line could give or vote as another nation than the one that was named.
- [Bug 119](bug-119-a-watch-that-opens-late.md): a watch skipped changes in silence while one replica had no room for it.
- [Bug 120](bug-120-a-halted-nations-vote.md): a halted nation's vote got out, and revoked a partner.
- [Bug 121](bug-121-versions-that-go-back.md): after a restore, stations kept the lost ledger's bookings.
- [Bug 122](bug-122-no-key-just-after-a-grant.md): just after a grant, orders were refused for a key that was there.
- [Bug 123](bug-123-a-grant-that-is-revoked-already.md): a grant was given a mandate that was revoked already.
- [Bug 124](bug-124-a-leader-without-the-key.md): a leader without the mandate's key kept the lead.
- [Bug 125](bug-125-a-disk-of-another-accord.md): a satellite's disk from an earlier charter halted every nation.
- [Bug 126](bug-126-a-change-of-key-is-no-revocation.md): after a change of key, orders were told of a revocation that nobody had voted for.
- [Bug 127](bug-127-a-loan-after-a-bar.md): a nation lent to a partner after its bar on that partner was answered.
- [Bug 128](bug-128-crossed-loans.md): an order was refused for quota that its nation had only just lent.
- [Bug 129](bug-129-deeds-that-nobody-signs.md): a gift was debited though no quorum would sign it, and a deed that was a day late stayed pending for ever.
- [Bug 130](bug-130-a-queued-order-beyond-its-range.md): a queued order could get a window beyond its 72 hours.
- [Bug 131](bug-131-three-small-untruths.md): three answers said less than was known.
- [Bug 132](bug-132-a-long-log-from-before-a-new-key.md): a long log from before a new key never came through a relay.
- [Bug 133](bug-133-a-count-after-a-checkpoint.md): after a checkpoint, the status gave too low a count of a partner's deeds.
- [Bug 134](bug-134-a-nation-that-lacks-its-key.md): a nation that lacks its new key is not heard (open).
- [Bug 135](bug-135-a-restore-changes-the-timetables.md): a restore from an old backup changed the nation's contacts, and partners' orders expired.
- [Bug 136](bug-136-a-resumed-accord.md): an Accord that was stopped and resumed lost its sealed orders.
- [Bug 138](bug-138-an-order-for-the-old-place.md): the console ordered another place than the one in its form.
- [Bug 139](bug-139-a-launch-whose-clock-was-ahead.md): a satellite that was launched with its clock ahead took no command, even once it was set right.
- [Bug 140](bug-140-a-stride-over-own-seconds.md): a gift whose proof was too large hid the nation's own seconds, and an order for them was refused.
- [Bug 141](bug-141-no-energy-for-an-uncleared-hour.md): an order that fitted an uncleared hour was told that its nation lacked energy.
- [Bug 142](bug-142-a-floor-of-what-was-left.md): the floor was a quarter of what was still in reach, and not of the share.
- [Bug 143](bug-143-revoked-on-one-satellite-only.md): a queued order for a place expired as revoked, though one of its satellites only awaited a key.
- [Bug 144](bug-144-revoked-in-its-sightings-only.md): a queued order for a place expired as revoked, though other imagers could have taken it.
- [Bug 145](bug-145-a-station-that-is-silent-for-a-moment.md): an order was refused for good though its station was silent only for a moment.
- [Bug 146](bug-146-a-queue-that-uses-up-the-asks.md): while no lender had its witnesses, queued orders held up new ones at the leader.
- [Bug 147](bug-147-a-stride-over-the-hours-edge.md): a search strode over the next hour, and refused an order that fitted its nation's own quota.
- [Bug 148](bug-148-a-returned-loan-in-the-proof.md): a loan that had been given back made the nation's own share need a proof.
- [Bug 149](bug-149-a-rotation-loses-the-state.md): a satellite that restarted just after its log was rotated threw away a sound disk.
- [Bug 150](bug-150-a-disowned-log.md): A partner that disowned its log and fell silent stopped every list.
- [Bug 153](bug-153-a-floor-that-withheld-too-much.md): a lender at its floor withheld what was no part of it, if it was asked for more.
- [Bug 154](bug-154-a-thiefs-word-outlives-its-fork.md): a thief's timetables, terms and testimonies outlived its fork.
- [Bug 155](bug-155-revoked-sightings-crowd-out-the-rest.md): an order for a place was refused as revoked, though a later sighting only awaited a key.
- [Bug 156](bug-156-timetables-after-a-set-back.md): After the time was set back, a nation's own stations kept no contact.
- [Bug 157](bug-157-a-station-that-was-far-behind.md): A station that started far behind lost the bookings that came before its clock was set.
- [Bug 158](bug-158-a-pause-without-a-clock-file.md): a deployed satellite that was paused in an order's window reported it executed.
- [Bug 168](bug-168-kept-heads-pass-for-heartbeats.md): With a wrong clock, what a relay had kept passed for fresh news.
- [Bug 167](bug-167-a-fraction-of-a-second.md): `boreal policy --retention 500ms` succeeded and changed nothing.
- [Bug 166](bug-166-a-watch-that-goes-back.md): a watch of one order could show an older state after a newer one.
- [Bug 169](bug-169-notices-that-seem-too-far-ahead.md): a nation whose time was behind dropped partners' deeds, timetables and votes for good.
- [Bug 151](bug-151-a-lost-setting-of-the-time.md): a ledger that had lost a setting of its time granted orders that no satellite took.
- [Bug 152](bug-152-an-early-run-of-the-first-launch.md): a second launch ran an order that the first had started early.
- [Bug 159](bug-159-one-key-outweighs-the-stations.md): a leader that lacked one satellite's key made way for a sibling that reached few stations.
- [Bug 160](bug-160-a-hand-over-that-fails.md): after a hand-over that failed, orders were refused for a key or stations that the sibling had.
- [Bug 161](bug-161-borrowing-ahead-with-no-way-back.md): a nation that could make no deed went on borrowing ahead.
- [Bug 162](bug-162-rivals-swap-for-ever.md): two nations that wanted the same window swapped its seconds for ever.
- [Bug 171](bug-171-refusals-for-want-of-a-mirror.md): a leader whose mirror could not be written refused every order that had to borrow.
- [Bug 173](bug-173-windows-in-the-past-after-a-thaw.md): just after a thaw, orders got windows hours in the past.
- [Bug 176](bug-176-a-flood-takes-the-disks-files.md): callers with no token crashed replicas that had a low limit on open files.
- [Bug 187](bug-187-slow-watchers.md): slow readers of a watch filled a replica's memory, and were not disconnected.
- [Bug 196](bug-196-a-setting-that-did-nothing.md): the way out of a halt for a lost setting of the time did nothing.
- [Bug 202](bug-202-an-overruling-hid-a-lost-setting.md): an overruled nation accepted orders that it knew a satellite would drop.
- [Bug 177](bug-177-testimony-in-a-leap.md): a testimony that was heard in a leap barred the nation's own hours.
- [Bug 178](bug-178-a-set-back-in-a-halt.md): setting the time back in a halt left lanes closed.
- [Bug 179](bug-179-timetables-turned-down-in-a-leap.md): timetables that partners had turned down in a leap were never published again.
- [Bug 180](bug-180-a-segment-that-was-counted-short.md): a nation could write a segment with more records than a satellite decodes.
- [Bug 181](bug-181-a-log-disowned-again-and-again.md): a partner with a new key could disown its log every five seconds.
- [Bug 182](bug-182-a-thiefs-timetables-and-a-checkpoint.md): a thief's timetables outlived a checkpoint.
- [Bug 183](bug-183-a-disowned-log-and-a-sibling.md): a replica that held a disowned log was never filled by its siblings.
- [Bug 184](bug-184-a-heartbeat-from-the-future.md): after one heartbeat from a clock that was ahead, a partner was not heard through relays.
- [Bug 185](bug-185-the-newest-certificate.md): beyond 64 rulings, a new certificate might not overtake its log.
- [Bug 186](bug-186-a-liars-hours.md): a liar could make each page of its claims read millions of records.
- [Bug 165](bug-165-a-timeline-of-one-page.md): the console drew only the first page of a satellite's orders.
- [Bug 164](bug-164-a-sleep-through-a-suspension.md): after a suspension, satellites and stations woke late by its length.
- [Bug 163](bug-163-a-freeze-without-a-signal.md): an order was `executed` though its satellite was frozen for its whole window.
- [Bug 170](bug-170-a-stop-that-the-exec-forgot.md): a satellite that was told to stop just as it started ran on.
- [Bug 175](bug-175-a-vote-cast-again-after-a-set-back.md): a vote that was cast again after `set-time` vanished.
- [Bug 172](bug-172-a-lapsed-vote-holds-safe-mode.md): a lapsed vote kept a nation in safe mode for 33 days.
- [Bug 188](bug-188-a-change-of-key-lifts-a-revocation.md): a routine change of key lifted a revocation on some satellites.
- [Bug 192](bug-192-a-revocation-that-ends-nothing.md): a revocation could carry and end nothing.
- [Bug 201](bug-201-a-change-of-key-undoes-a-reinstatement.md): a change of key undid a reinstatement that was open beside it.
- [Bug 209](bug-209-the-last-mandate.md): one motion could use up a nation's mandates.
- [Bug 211](bug-211-a-key-replaced-on-some-satellites.md): a key that was replaced on only some satellites could get them back.
- [Bug 174](bug-174-a-clean-restart-among-five.md): with two replicas of five dead, a clean restart of a third stops the nation.
- [Bug 193](bug-193-a-word-for-a-copy.md): after a word for a copy of a disk, the cleanly stopped original passes for current.
- [Bug 189](bug-189-a-hung-first-replica.md): while the first replica hung, a file with one invalid order never got through.
- [Bug 190](bug-190-what-a-revoked-token-kept.md): a revoked token went on downloading a backup, and kept its connections.
- [Bug 191](bug-191-a-watch-loses-a-queued-order.md): a watch of one satellite showed an order as queued, and never its grant or its ending.
- [Bug 194](bug-194-seconds-that-had-just-moved.md): an order was refused for quota that its lender had just passed on.
- [Bug 197](bug-197-waiting-for-witnesses-that-stay-away.md): for six seconds after a cut, orders that must borrow wait for witnesses that are not coming back.
- [Bug 203](bug-203-a-timeline-that-lacks-orders.md): the console's timeline did not say whose orders it might lack.
- [Bug 204](bug-204-which-key-a-grant-names.md): the console told a voter that a grant named the charter's key.
- [Bug 195](bug-195-refused-and-then-granted.md): an order was refused for quota that a lender near its floor would have lent it alone.
- [Bug 198](bug-198-stations-told-only-six-hours.md): a nation's stations flew nothing once its control had been down for seven hours.
- [Bug 199](bug-199-votes-after-a-setting-back.md): a vote that came while a nation's time was ahead was missing there after the setting back.
- [Bug 200](bug-200-a-second-timetable-after-a-leap.md): a partner kept timetables from a leap that their nation had replaced.
- [Bug 205](bug-205-handshakes-on-a-thin-link.md): after a cut, the handshakes on a thin link timed out together, again and again.
- [Bug 207](bug-207-a-flood-of-challenges.md): one nation's challenges crowded out another's at a relay.
- [Bug 206](bug-206-a-survey-that-began-too-late.md): an order in a batch used up a lender's answers on one hour, and was refused though the next was free.
- [Bug 208](bug-208-waiting-for-a-deed-without-a-key.md): every borrower of an hour waited for a deed that its giver lacked the key to sign.
- [Bug 210](bug-210-a-clock-that-gains-during-an-order.md): a clock that gained a second during an order cost the order that begins as it ends.
- [Bug 212](bug-212-a-no-while-a-key-is-sought.md): just after a change of key, a lender said no, and its partners' orders were refused.
- [Bug 221](bug-221-a-slow-lender-taken-for-deaf.md): on a slow link, an order was refused while its loan was on the way.
- [Bug 213](bug-213-a-station-with-nothing-to-fly.md): partners counted on a station that had lost its contacts with its disk.
- [Bug 214](bug-214-a-late-report-of-an-era.md): a late report from a satellite's former boot stopped orders that its new boot would take.
- [Bug 215](bug-215-a-restore-after-a-leap.md): a nation that was restored after a leap of its time planned other contacts than it had published (partly open).
- [Bug 216](bug-216-a-stride-over-the-same-givers-gift.md): a gift whose proof was too large hid the same giver's next seconds.
- [Bug 217](bug-217-a-relay-that-keeps-its-turn.md): a lying relay kept its turn, and hid a partner's orders that another could have brought.
- [Bug 218](bug-218-a-leader-that-is-refilling.md): a leader that was filling its mirror did not make way.
- [Bug 219](bug-219-a-flood-of-checkpoints.md): a liar's flood of checkpoints slowed a partner's orders.
- [Bug 220](bug-220-a-clock-let-go-by-rounding.md): rounding, or small steps of a satellite's clock, ended its holding back.
- [Bug 222](bug-222-three-copies-on-a-thin-link.md): on a thin link the Go client sent a batch to every replica at once, and no copy arrived in time.
- [Bug 223](bug-223-a-retry-of-an-order-saved-late.md): `order submit` took its own retry for another order, if a paused replica had saved the first late.
- [Bug 227](bug-227-uncleared-by-its-own-deed.md): a reinstated nation refused its own quota because of its own pending deed.
- [Bug 228](bug-228-no-token-after-ten-thousand.md): a nation that had made 10,000 tokens could never make another.
- [Bug 229](bug-229-a-flipped-bit-in-the-format.md): one flipped bit passed for another version, and stopped a replica.
- [Bug 231](bug-231-a-late-deed-lowers-the-count.md): a late deed lowered partners' count of its giver's deeds, and borrowers waited for one that they had.
- [Bug 232](bug-232-a-backup-from-during-a-halt.md): a backup that was taken during a thief's halt could never be put to work.
- [Bug 233](bug-233-a-rehearsal-that-shows-no-halt.md): the runbook's rehearsal of a halt locked its operator out.
- [Bug 224](bug-224-quota-of-an-order-that-may-have-run.md): partners showed as free the quota that a `cut_short` or `no_record` order still held.
- [Bug 225](bug-225-an-order-that-ran-unseen.md): the console's timeline left out an own order that ran while the page was not looking.
- [Bug 226](bug-226-an-empty-argument.md): `order watch ""` followed every order, and exited with 0 when any one ended.
- [Bug 236](bug-236-a-mirror-closed-under-its-readers.md): a clean stop could panic, and the next start set a sound ledger aside.
- [Bug 237](bug-237-renewals-spent-at-once.md): a moment's failure of the mirror's disk hid partners' orders for 30 s.
- [Bug 234](bug-234-patience-used-up-by-a-slow-link.md): a slow link used up the patience with a lender that gave all it was asked for, and orders were refused.
- [Bug 235](bug-235-a-slow-no-uses-up-patience.md): on a very slow link, a lender's no used up the patience with it, and the next order was refused.
- [Bug 240](bug-240-a-batchs-time-ran-while-it-arrived.md): a batch whose body took over 5 s to arrive always got 503.
- [Bug 239](bug-239-a-deed-that-waits-past-its-hour.md): a deed that waited for another until its hour was forgotten stayed in transit for good.
- [Bug 241](bug-241-places-wait-for-every-silent-station.md): a refusal of an order for a place waited for stations that could not have helped it.
- [Bug 230](bug-230-liars-take-turns.md): lying relays, one after another, could hide a partner's orders for more than 10 s, and one could hide its deeds.
- [Bug 242](bug-242-a-slow-link-never-came-back.md): at a round trip of over 3.3 s, a link never came back after a cut.
- [Bug 243](bug-243-side-calls-hung-up-too-soon.md): on a thin link, a lying relay could still hide a partner's deeds, and honest relays that shared one were slowed.
- [Bug 245](bug-245-a-watch-that-never-opens.md): at a round trip of over 333 ms, a watch that needed a new connection never opened.
- [Bug 249](bug-249-a-timer-for-each-owner-and-relay.md): the fix of bug 230 kept starved replicas of a large Accord from hearing each other.
- [Bug 250](bug-250-replicas-under-two-charters.md): at a founding, replicas with different charters formed one group, and gave different answers.
- [Bug 251](bug-251-a-loan-that-waits-taken-for-a-no.md): an order was refused though its loan had come, if that waited for a third nation's deed.
- [Bug 244](bug-244-old-news-of-stations.md): after a pause or an outage, orders were refused for stations that had come back meanwhile.
- [Bug 252](bug-252-one-timeout-for-a-whole-file.md): `order submit --file` and long lists gave up after 15 s, however well they were going.
- [Bug 253](bug-253-an-old-gift-in-transit-again.md): after the retention, the retry of a gift that had arrived said that it was in transit.
- [Bug 246](bug-246-a-mirror-whose-writes-hang.md): a replica whose mirror's writes hung refused orders that a partner would have lent for.
- [Bug 247](bug-247-an-alarm-that-promised-lending.md): the console said that lending still worked when too few witnesses were left.
- [Bug 254](bug-254-a-folders-name-as-a-pattern.md): a mandate's key was never found in a folder with brackets in its name.
- [Bug 255](bug-255-a-negative-election-timeout.md): a negative election timeout made a replica panic.
- [Bug 259](bug-259-a-deed-that-rests-on-a-thiefs.md): a partner's deed that rested on a thief's stayed in transit for good, and its receiver never listed it (partly a true limit).
- [Bug 260](bug-260-a-key-in-place-taken-for-missing.md): a key that had just been put in place could be taken for missing.
- [Bug 248](bug-248-a-leader-that-lost-a-few-links.md): a leader that has lost only a few links refuses orders that a sibling would grant.
- [Bug 256](bug-256-one-full-contact.md): one full contact made a nation refuse orders that partners would have lent for elsewhere in their range.
- [Bug 257](bug-257-passes-still-being-planned.md): just after a founding, orders were refused `no_pass` while their passes were still being planned.
- [Bug 258](bug-258-a-search-just-after-a-restart.md): a replica that had just restarted or woken said that opportunities couldn't be had.
- [Bug 262](bug-262-a-double-click-orders-twice.md): a double click in the console placed two orders.
- [Bug 263](bug-263-copies-of-a-read-share-a-thin-link.md): on a far and thin link, the client's copies of a read kept each other from arriving.
- [Bug 264](bug-264-revision-zero.md): a policy with `revision: 0` replaced any revision.
- [Bug 265](bug-265-a-revoked-token-at-the-lab.md): a revoked token could work the lab's controls at a replica that was cut off.
- [Bug 266](bug-266-advice-for-an-order-that-never-fits.md): an order larger than a satellite's whole budget was advised to queue.
- [Bug 267](bug-267-a-silent-watch-on-a-halted-nation.md): `order watch` waited in silence for an order that a halted nation lacked.
- [Bug 261](bug-261-a-leeway-that-never-fell.md): after one fast trial, slower ones lost their first hour of orders (a limit for the first seconds of the next run).
- [Bug 268](bug-268-a-large-booking-looked-like-silence.md): on a thin link, a large booking or report looked like silence, and was sent again for ever.
- [Bug 269](bug-269-seen-only-within-the-cutoff.md): a place that was seen only within the cutoff was refused as not visible.
- [Bug 270](bug-270-a-station-that-started-ahead.md): a station that started with its clock ahead, while its nation was down, forgot its next contacts.
- [Bug 271](bug-271-a-burst-on-a-deep-queue.md): on a thin link with one deep queue, a burst of orders looked like a cut, and redials kept it so.
- [Bug 281](bug-281-superseded-during-a-halt.md): an order that was superseded just before a new life began ended as `no_record`.
- [Bugs 272, 275 and 276](../a-new-life.md): orders that the keepers held were not read back.
- [Bug 280](../a-copy-elsewhere.md): a nation that was rolled back while its stations were down granted a second twice.
- [Bug 284](bug-284-two-branches.md): after a rollback that a start did not notice, lost orders were denied and dropped.
- [Bug 320](bug-320-a-panic-that-hung.md): under overload a replica could hang for good.
- [Bug 355](bug-355-a-promise-that-its-lender-forgot.md): the auditor blamed an order whose restored lender had forgotten its promise.
- [Bug 356](bug-356-a-slow-disk-taken-for-overload.md): a slow disk was taken for overload, and kept a wiped replica away for 18 s.
- [Bug 357](bug-357-lost-pleas-and-lost-answers.md): lost pleas stalled loans for 11 s after a link was mended.
- [Bug 375](bug-375-elections-that-feed-themselves.md): each election caused the next.
- [Bug 380](bug-380-a-deed-that-only-a-third-nation-has.md): a deed that counted stayed pending at its giver.
- [Bug 381](bug-381-a-late-timetable-in-the-simulator.md): the simulator repeated an old timetable.
- [Bug 382](bug-382-safe-mode-without-a-restart.md): new mandates put a satellite back into safe mode.
- [Bug 410](bug-410-lane-numbers-that-the-copy-lacked.md): a sealed order that had been passed came back from the copy with its former lane number.
- [Bug 421](bug-421-a-ruling-took-no-room.md): the auditor gave a ruling no room on the uplink.
- [Bug 514](bug-514-a-flush-on-board-cost-windows.md): a slow disk on board cost windows and receipts.
- [Bug 517](bug-517-direct-too-soon.md): the status said `direct` too soon.
- [Bug 520](bug-520-work-in-a-blackout.md): a satellite worked in a blackout.
- [Bug 525](bug-525-data-that-nobody-received.md): data counted as down too soon.
- [Bug 550](bug-550-four-tests-that-failed-in-ci.md): four tests that failed in CI, and three that failed once.
- [Bug 553](bug-553-checks-that-were-weakened.md): checks had been weakened.
- [Bug 600](bug-600-a-lost-best-angle.md): a short silence cost a desk its best angle. See also [links on a full machine](../steady-tests.md).
- [Bug 283](bug-283-a-lost-attempt.md): an old ledger said that a retryable refusal never ran, though its next attempt had.
- [Bug 273](bug-273-two-lost-nations.md): two nations of four that lost their disks together could never come back.
- [Bug 300](bug-300-a-reboot-of-nation-and-satellite.md): a reboot of a nation and a satellite cost every sealed order there.
- [Bug 290](bug-290-paired-too-soon.md): the status said `paired` before all of the pair were, and did not name the dead replica that others waited for.
- [Bug 291](bug-291-a-fork-between-lives.md): partners went on blaming a new life for a fork.
- [Bug 277](bug-277-new-lives-in-turn.md): new lives in turn granted nothing for days, and nothing said why (narrowed, and now a stated limit).
- [Bug 292](bug-292-a-boot-that-was-dated-late.md): after a late first report, windows well after a restart ended as `no_record`.
- [Bug 294](bug-294-each-leader-gave-one-more-second.md): each new leader gave a faltering lender one more second, so elections put off a refusal.
- [Bug 293](bug-293-the-time-under-a-new-key.md): an order that went up under the old key was missed, since only the new key gave the time.
- [Bug 301](bug-301-a-loan-that-stalls-during-its-ask.md): a slot that stalled during an ask made its refusal final.
- [Bug 302](bug-302-a-deed-that-only-its-receiver-has.md): a lender lost a delivered deed before publishing it, so no other nation heard of it.
- [Bug 310](bug-310-the-wrong-lack.md): a refusal named what the nation lacks, and not what its partners lack too.
- [Bug 303](bug-303-a-rollback-past-a-delivered-loan.md): a lender that is rolled back past a delivered loan can grant it again (open).
- [Bug 330](bug-330-a-final-no-before-a-replan.md): `no_pass` could be final while a fresh orbit's contacts are replanned.
- [Bug 310](bug-310-the-wrong-lack.md): a refusal names what the nation lacks, and not what its partners lack too (open).
- [Bug 303](bug-303-a-rollback-past-a-delivered-loan.md): a lender that is rolled back past a delivered loan could grant it again.
- [Bug 330](bug-330-a-final-no-before-a-replan.md): `no_pass` can be final while a fresh orbit's contacts are replanned (open).
