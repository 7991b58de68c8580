# The journal

One file for each decision: the problem, the options and their numbers, and our wrong guesses. Each tells how things stood
when it was written. [The architecture](../docs/architecture.md) says how they stand now, and [the-first-plan](the-first-plan.md) where that departs from what we set out to build.

## Where the time goes
- [where-the-time-goes](where-the-time-goes.md): the main job at 39a8fefa, on 27 machines and on one, beside its limits.

## Quota and deeds
- [prior-art](prior-art.md): what we take from escrow, demarcation and fencing.
- [the-deal](the-deal.md): each satellite's seconds are dealt in short blocks, spread evenly by share.
- [deeds-by-the-hour](deeds-by-the-hour.md): a deed covers one hour of one satellite.
- [modelling-deeds](modelling-deeds.md): what a model of deeds and revocations found, and what backdating is left.
- [rosters](rosters.md): most replicas sign each change of a nation's keys, and handshakes carry it. [The tests that this changed](replaced-tests-rosters.md).
- [one-sequence-of-rulings](one-sequence-of-rulings.md): a majority decides on a grant, and over two thirds give it its place. [The tests that this changed](replaced-tests-rulings.md).
- [orders-through-a-change-of-key](orders-through-a-change-of-key.md): the new key sends the open orders again, and the old one loads no more.
- [a-fleet-that-changes](a-fleet-that-changes.md): a ruling appends or retires satellites, and travels with the rosters.
- [charter-file](charter-file.md): the charter is YAML, and its meaning is signed, not its text.

## Lending
- [lending-ahead](lending-ahead.md): ask ahead from a forecast, and let an order wait only when that can help.
- [the-reserve](the-reserve.md): what a reserve costs and buys; its 4% was later replaced by the cushion.
- [delayed-orders](delayed-orders.md): an order borrows before its lane passes idle quota, loans are small, and what `random` still loses.
- [second-trips](second-trips.md): refunds for asks that bring a loan, and floors that borrowers remember.
- [the-last-call](the-last-call.md): lenders keep a cushion until the borrower's last call.
- [pacing-asks](pacing-asks.md): each lender had one allowance of asks for all its borrowers, until the controller.
- [one-controller](one-controller.md): short orders wait in the ledger, and the leader's pure controller decides them. [The tests that changed](replaced-tests-controller.md).
- [Direct delivery](direct-delivery.md): witnesses answer the borrower too, so a loan takes three crossings.
- [Where a loan's time goes](a-loans-time.md): commits in a row, and plans that made too many asks.
- [earmarks](earmarks.md): borrowing in one round trip, [since given up](bugs/bug-584-a-grant-on-a-promise.md). The designs before it were [holds on quota](holds-on-quota.md) and [holds on a place](holds.md), with [its review](holds-review.md).

## A nation's ledger and its disks
- [ledger-as-a-machine](ledger-as-a-machine.md): replicas share commands, and each works out their effects.
- [upgrades](upgrades.md): a frozen copy applies the last release's log, and later releases drain theirs ([its tests](replaced-tests-upgrades.md)).
- [raft-on-pebble](raft-on-pebble.md): the log and the state are two stores, and only the log waits for fsync.
- [disks-that-forget](disks-that-forget.md): every start calls the roll, since an old disk looks like a good one.
- [two-survivors-pair-up](two-survivors-pair-up.md): beside a dead replica, the rest promise to work only together, and so can answer for each other.
- [stations-in-place-of-pairs](stations-in-place-of-pairs.md): the stations could replace pairs, but only by taking part in every election and commit.
- [a-copy-elsewhere](a-copy-elsewhere.md): a nation's records go to its stations and two partners, whose heads also catch a rollback.
- [a-new-life](a-new-life.md): a halted nation comes back by its partners' vote, and assumes the worst of what it lost.
- [replaced-tests-recovery](replaced-tests-recovery.md): the tests that changed with recovery, and why each is as strict.
- [an-old-copy-keeps-quiet](an-old-copy-keeps-quiet.md): a restored nation publishes nothing that would halt its newer disks.
- [a-stalled-replica](a-stalled-replica.md): its own pause is no sign that it is cut off; starvation still is.
- [holes-in-a-store](holes-in-a-store.md): a store can open with writes missing, so each batch is tallied.
- [room-on-disk](room-on-disk.md): Pebble reserves no room, and a partner can fill only its own.
- [a-month-of-history](a-month-of-history.md): lists over a month needed indexes by day, and a checkpoint is shown to be a snapshot.

## Partners' logs
- [one-failure-detector](one-failure-detector.md): up, unknown or down; routes through a sibling or a third nation; and silence on thin links.
- [virtual-time](virtual-time.md): fault tests on a network in memory, with their planted mistakes, and [the tests that changed](replaced-tests-links.md).
- [following-feeds](following-feeds.md): how a follower leaves a bad source, goes round a cut and lays the blame.
- [vouching-for-a-feed](vouching-for-a-feed.md): a replica signs the time only within 3 s of a read barrier.
- [mirroring-claims](mirroring-claims.md): partners' orders go into a mirror outside Raft, packed on the wire.
- [a-damaged-mirror](a-damaged-mirror.md): a damaged mirror is replaced while the replica runs.
- [catching-up](catching-up.md): a backlog is spread out, so that live orders keep their processors.
- [claims-before-deeds](claims-before-deeds.md): after a long cut, partners' orders come first, and certificates overtake.

## Stations and satellites
- [data-that-comes-down](data-that-comes-down.md): a second receipt says where an order's data went, and a restart puts the rest in doubt.
- [orbits-and-passes](orbits-and-passes.md): SGP4 on a grid with curves between, checked against published vectors.
- [light-and-angle](light-and-angle.md): sightings are cut down and ranked outside the ledger, and the leader serves many searches in a tick.
- [what-slew-costs](what-slew-costs.md): every order claims the worst slew, and blocks grow by as much.
- [antenna-scheduling](antenna-scheduling.md): antennas are planned by the hour, the longest unseen satellite first.
- [flight-notices](flight-notices.md): blackouts, outages and elements go by the authority log, and a revocation changes the pilot.
- [replanning-contacts](replanning-contacts.md): a fresh orbit moves only the contacts that it must, in a layer over the timetable.
- [true-orbits](true-orbits.md): simulated satellites drift and burn, and the ground doesn't know.
- [how-far-segments-reach](how-far-segments-reach.md): a held order goes on board before it is acknowledged.
- [sealing-in-a-flood](sealing-in-a-flood.md): orders that can't wait are sealed in every tick, however many are granted.
- [sealing-a-plan](sealing-a-plan.md): each owner is sure of its share of a contact, and may have leftovers.
- [missed-cutoffs](missed-cutoffs.md): they were orders on quota that fell with its lender.
- [room-for-a-proof](room-for-a-proof.md): a grant counts only on its owner's share of the uplink.
- [on-board-state](on-board-state.md): a satellite saves outcomes and authority, and no waiting command.
- [satellite-boots](satellite-boots.md): an owner believes only a boot that echoes its challenge.
- [wrong-clocks-in-space](wrong-clocks-in-space.md): clocks ignore jumps, and follow witnesses.
- [vouching-for-the-time](vouching-for-the-time.md): a satellite runs an order only near a time that its owner has signed.
- [endings-that-say-what-is-known](endings-that-say-what-is-known.md): every ending says whether the order ran, and the owner dates each run by uptime.
- [time-from-stations](time-from-stations.md): stations' uptimes tell a freeze from a leap, and give the time at a cold start.
- [no-launch](no-launch.md): every start of a satellite has safe mode, and a trial's nations end it before the clock runs.
- [replaced-tests-endings](replaced-tests-endings.md): the tests that changed with endings, uptimes and the end of launches.

## The API and its clients
- [silent-satellites](silent-satellites.md): stations say whether a satellite answered, and one that doesn't is the last choice.
- [a-no-says-what-is-known](a-no-says-what-is-known.md): a refusal is final only if no answer would have helped, and a brute force checks the search ([its tests](replaced-tests-refusals.md)).
- [inputs-and-alarms](inputs-and-alarms.md): defaults, STAPI's pages, halts and other things that a new user met.
- [replaced-tests-doors](replaced-tests-doors.md): the tests that changed with the doors' defaults and words.
- [the-order-endpoint](the-order-endpoint.md): orders bypass huma, and tokens cost no round trip.
- [client-failover](client-failover.md): the client hedges on silence, not on slowness.
- [replacing-a-leader](replacing-a-leader.md): a lost leader is replaced in milliseconds, and partners are told at once.
- [admitting-orders](admitting-orders.md): a line for each token, an early 429, and why overload still misses its target.
- [waiting-on-partners](waiting-on-partners.md): what a split, the start of a cut and a far partner cost.
- [a-backlog-waits-in-the-client](a-backlog-waits-in-the-client.md): calls beyond a window wait their turn, and open no connections.
- [a-console-that-polls](a-console-that-polls.md): the console polls, so that its cost doesn't grow with the load.

## Speed and size
- [Remembering good signatures](remembering-signatures.md): a third of the simulator's time, by checking each once.
- [baseline](baseline.md): the first commit that kept every promise, which later ones are measured against.
- [earlier-figures](earlier-figures.md): what was measured up to `164d889`, with every target and miss.
- [flat-out](flat-out.md): one thread decides, and everything else is moved off it.
- [waking-less](waking-less.md): on few cores we paid mostly for waking up, so a calm replica wakes less.
- [a-leaner-accord](a-leaner-accord.md): fewer wake-ups, messages and megabytes, and what staying in touch still costs.
- [bystanders-hear-with-the-tick](bystanders-hear-with-the-tick.md): deeds between other nations take no commit of their own.
- [postgres-peer](postgres-peer.md): how PostgreSQL was tuned, to be a fair peer.
- [large-accord](large-accord.md): what 32 nations and 5,000 satellites showed.
- [scale](scale.md): the figures of those runs, how costs grew, and 100 nations on paper.
- [the-large-tail](the-large-tail.md): among 32 nations, slow orders wait for lenders and behind deeds, so loans are fewer and larger.

## Trying it out, and judging it
- [a-whole-accord-on-one-machine](a-whole-accord-on-one-machine.md): 321 processes, none left behind, on a clock that stops with them.
- [slow-links](slow-links.md): our own proxy slows and cuts links, without root.
- [separate-machines](separate-machines.md): what breaking real machines found.
- [fill-reference](fill-reference.md): the scheduler that fill is measured against, and workloads that need borrowing.
- [judging-a-drill](judging-a-drill.md): the auditor bounds each event in time, and doesn't guess.
- [simulator](simulator.md): one seed drives the real rules through many faults.
- [testing-the-tests](testing-the-tests.md): planted mistakes, and which test found each.
- [limits-row-by-row](limits-row-by-row.md): which limits follow from physics or the brief, and which are bugs.
- [replaced-tests](replaced-tests.md): each fault test that was replaced, and its review ([up to `164d889`](replaced-tests-earlier.md), and [just after it](replaced-tests-since-164d889.md)).
- [promises-at-ledger-42](promises-at-ledger-42.md): what the outside check found in earmarks and direct delivery, and how much of it did not run. [promises-at-ledger-44](promises-at-ledger-44.md): all 51 scenarios, and what each violation was.
- [promises-at-ledger-41](promises-at-ledger-41.md): what the outside check found in the controller, recovery and rosters, and what a disaster costs.
- [earlier-checks-of-the-promises](earlier-checks-of-the-promises.md): what the outside check found before its latest results, and [how it changed for ledger 41](replaced-tests-promises.md).
- [two-drills-at-once](two-drills-at-once.md): CI plays two full-size drills side by side.
- [breaking-the-new-protocols](breaking-the-new-protocols.md): operators' mistakes and double faults on real processes, what they broke and what held.
- [earmarks-review](earmarks-review.md): a reading of earmarks and direct delivery for overlaps, and the rollback that it found.
- [breaking-earmarks](breaking-earmarks.md): faults inside loans, and beside the last release, on real processes.

## Bugs

[The list of known bugs](bugs/README.md) has all since `a16cec8c`, and [what their fixes cost](what-the-fixes-cost.md) is measured. These are the earlier ones.
One file for each that was fixed or tried. [The list of known bugs](bugs/README.md) has those of ledger 42 and later. [The README](../README.md#known-issues) lists those that are open.
- [work-that-did-not-land](work-that-did-not-land.md): where the mending began, and leads that have not been tried.
- [countersigning](countersigning.md): a deed counts once its witnesses have signed it, and then for good.
- [Bug 1](bugs/bug-01-a-leader-that-is-elected-again.md): a leader that was elected again never resumed its duties.
- [Bug 2](bugs/bug-02-clocks-wrong-in-turn.md): two clocks that were wrong one after the other made orders run twice.
- [Bug 3](bugs/bug-03-histories-that-mix.md): disks from before and after a restore mixed.
- [Bug 4](bugs/bug-04-flags-left-on.md): a replica's `--vouch` or `--found` was left on.
- [Bug 4, on board](bugs/bug-04-satellite-founding.md): `--found` left on ran a cancelled order.
- [Bug 5](bugs/bug-05-a-restore-knows-that-it-is-one.md): a restored nation started out as if nothing were lost.
- [Bug 6](bugs/bug-06-windows-in-the-past.md): after all replicas restarted, orders got windows in the past.
- [Bug 7](bugs/bug-07-orders-for-a-place.md): orders for a place were refused while the nation's own quota was free.
- [Bug 8](bugs/bug-08-the-only-contact.md): an acknowledged order was never sent up.
- [Bug 9](bugs/bug-09-a-no-after-an-unknown-outcome.md): a final no could follow an unknown outcome.
- [Bug 10](bugs/bug-10-misread-input.md): input was misread on acts that can't be undone.
- [Bug 11](bugs/bug-11-whole-hashes.md): votes were matched by a 64-bit id.
- [Bug 12](bugs/bug-12-late-runs.md): a satellite whose clock was behind ran orders late.
- [Bug 13](bugs/bug-13-a-revocation-lost-with-the-disk.md): a revoked mandate's command ran after the satellite lost its disk.
- [Bug 14](bugs/bug-14-safe-mode-among-revoked-nations.md): one restart stopped a satellite for everyone, if half the nations were revoked on it.
- [Bug 15, on the ground](bugs/bug-15-a-nations-time.md): one wrong time was for ever, and deleted saved orders.
- [Bug 15, on board](bugs/bug-15-satellite-that-started-ahead.md): a satellite that started ahead stayed useless once it was set right.
- [Bug 16](bugs/bug-16-a-leader-that-reaches-nobody.md): a leader that could not reach the stations or the partners stopped its nation.
- [Bug 17](bugs/bug-17-hung-disks.md): a hung disk went unnoticed.
- [Bug 18](bugs/bug-18-thin-links-and-long-absences.md): a thin link never caught up, and a relay kept only a day.
- [Bug 19](bugs/bug-19-a-lender-that-blinks.md): an order was refused for good because a lender blinked.
- [Bug 20](bugs/bug-20-tests-that-fail-now-and-then.md): tests that failed now and then.
- [Bug 21](bugs/bug-21-refusals-that-saved-messages.md): orders were refused for quota that an idle partner held.
- [Bug 22](bugs/bug-22-untrue-reasons.md): refusals and expiries gave untrue reasons.
- [Bug 23](bugs/bug-23-a-batch-in-turn.md): a later order ran first, though the desk never asked for that.
- [Bug 24](bugs/bug-24-an-order-that-never-ends.md): a sealed order never ended.
- [Bug 25](bugs/bug-25-no-record.md): `no_record` was hidden, and given too freely.
- [Bug 26](bugs/bug-26-an-order-that-is-cut-short.md): an order was `executed` though its satellite died in its first second.
- [Bug 27](bugs/bug-27-stale-views.md): a stale or short view of partners passed for complete.
- [Bug 28](bugs/bug-28-overload-breaks-the-ten-seconds.md): desks were not turned away while partners fell behind.
- [Bug 29](bugs/bug-29-the-back-of-the-queue.md): only the oldest 2,048 queued orders were borrowed for.
- [Bug 30](bugs/bug-30-a-batch-that-is-sent-again.md): a batch of orders for places was never answered.
- [Bug 31](bugs/bug-31-replicas-that-never-rejoin.md): a slow disk never rejoined, and a restart stranded a restore.
- [Bug 32](bugs/bug-32-a-second-restart.md): with one replica dead, restarting a second stopped the nation.
- [Bug 33](bugs/bug-33-a-flipped-bit-in-a-page.md): one flipped bit hung a start, or dropped a record silently.
- [Bug 34](bugs/bug-34-lists-and-watches.md): lists and watches lost things silently.
- [Bug 35](bugs/bug-35-the-command-line-misreads.md): the command line misread, and hung.
- [Bug 36](bugs/bug-36-a-share-that-does-not-go-up.md): a segment within its owner's share did not go up.
- [Bug 37](bugs/bug-37-a-slow-nation.md): orders ran twice if all of an owner's replicas were behind.
- [Bug 41](bugs/bug-41-returned-loans.md): giving back a loan that later fell cost the borrower its own share.
- [Bug 42](bugs/bug-42-own-debits.md): a ruling refunded a nation's own debit.
- [Bug 43](bugs/bug-43-old-votes.md): old votes undid a revocation, changed a key in use, or revoked a nation.
- [Bug 44](bugs/bug-44-a-transfer-that-meets-a-revocation.md): a transfer that met a revocation was debited and never credited.
- [Bug 45](bugs/bug-45-a-third-nations-fork.md): a third nation's fork, or its withheld log, killed transfers between two honest ones.
- [Bug 46](bugs/bug-46-unsigned-deeds.md): unsigned deeds jammed.
- [Bug 47](bugs/bug-47-reissued-certificates.md): one voter stalled every ledger by reissuing a certificate, or raised its cut.
- [Bug 48](bugs/bug-48-backdated-deeds.md): the thief of a revoked key could backdate a deed.
- [Bug 49](bugs/bug-49-a-lender-that-lends-twice.md): a lender that lent the same seconds twice got two honest nations' orders acknowledged.
- [Bug 50](bugs/bug-50-strangers-stop-a-replica.md): callers with no key or token could stop a replica.
- [Bug 51](bugs/bug-51-a-lender-was-emptied.md): one borrower could leave a lender no share to task.
- [Bug 52](bugs/bug-52-a-pasted-target.md): a partner could have a satellite image another's secret target.
- [Bug 53](bugs/bug-53-a-partner-spoils-anothers-orders.md): a partner could make another nation's orders expire.
- [Bug 54](bugs/bug-54-a-partner-stalls-granting.md): a partner could stall a nation's granting, and bury the votes against it.
- [Bug 55](bugs/bug-55-callers-fill-memory.md): a station, a partner or a token could fill a replica's memory.
- [Bug 56](bugs/bug-56-a-satellites-log.md): a partner could fill a satellite's disk with its log.
- [Bug 56](bugs/bug-56-rooms.md): a partner or a token could fill the replicas' disks.
- [Bug 57](bugs/bug-57-a-partner-breaks-lists.md): a partner could make one list panic, and another endless.
- [Bug 58](bugs/bug-58-tokens-leak-or-never-end.md): tokens leaked, or could not be ended.
- [Bug 59](bugs/bug-59-a-stolen-charter-key.md): a stolen charter key could vote, fork and halt its nation for ever.
- [Bug 60](bugs/bug-60-checks-that-excuse.md): the auditor and the simulator excused real violations.
- [Bug 61](bugs/bug-61-false-claims.md): the documents made false claims, and cited tests that don't show them.
- [Bug 62](bugs/bug-62-failures-never-explained.md): four failures of `within_quota` were met by changing the checker, and never explained.
- [Bug 70](bugs/bug-70-a-run-that-is-lost-with-the-disk.md): an order that ran on a satellite whose disk was then lost ends `expired no_record`. It now says `ran: unknown`.
- [Bug 71](bugs/bug-71-most-disks-lost.md): if most of a nation's disks are lost or rolled back, saved orders are gone (open).
- [Bug 72](bugs/bug-72-a-revocation-not-yet-heard.md): a revoked nation's commands run until the satellite hears of it (a true limit).
- [Bug 73](bugs/bug-73-a-clock-within-the-leeway.md): an order can start early or late, by up to the leeway. That is now corrected or reported.
- [Bug 74](bugs/bug-74-a-backlog-too-large-for-its-link.md): a slow link or machine shows a backlog after more than 10 s (a true limit).
- [Bug 101](bugs/bug-101-away-for-over-a-week.md): away for over a week, a nation hears nothing through a relay.
- [Bug 102](bugs/bug-102-replicas-differ-over-the-queue.md): a replica that had restarted could differ from the others.
- [Bug 103](bugs/bug-103-a-slow-mirror-calls-itself-filled.md): a mirror that was slow to save called itself filled.
- [Bug 104](bugs/bug-104-days-of-doubt.md): days of large doubt made all of a nation's orders miss.
- [Bug 105](bugs/bug-105-a-gift-after-a-fallen-loan.md): a satellite refused an honest gift, once its giver had spent a loan that fell.
- [Bug 106](bugs/bug-106-a-replica-that-hears-no-partner.md): a replica that could call no partner didn't get their orders from its siblings.
- [Bug 107](bugs/bug-107-strangers-handshakes.md): nothing bounded the processor time of strangers' handshakes (partly open).
- [Bug 108](bugs/bug-108-a-reply-that-fills-its-share.md): a reply that filled its owner's share never went up.
- [Bug 109](bugs/bug-109-a-quiet-log-after-a-new-key.md): after a new key, a quiet log could not be relayed.
- [Bug 110](bugs/bug-110-a-reserve-is-given-back.md): giving a loan back took a nation below its reserve.
- [Bug 111](bugs/bug-111-a-gift-after-a-false-loan.md): a lender that spent what it had lent could spoil its borrower's gift to a third nation.
- [Bug 112](bugs/bug-112-loans-that-nobody-will-sign.md): a nation went on lending though open votes left it no quorum of witnesses.
- [Bug 113](bugs/bug-113-a-booking-waits-for-its-refresh.md): an order waits to be sent to the only station that can take it up.
- [Bug 114](bugs/bug-114-an-order-on-a-false-loan.md): an order on a false loan took the quota of one within the share.
- [Bug 115](bugs/bug-115-a-body-that-breaks-off.md): the Go client gave a final 400 for a batch that was granted.
- [Bug 116](bugs/bug-116-a-search-by-a-wrong-clock.md): one replica's wrong clock had orders for places refused for good.
- [Bug 117](bugs/bug-117-a-policy-undoes-another.md): a change of the policy undid another that it didn't touch.
- [Bug 118](bugs/bug-118-acting-as-another-nation.md): the command line could give or vote as another nation than the one that was named.
- [Bug 119](bugs/bug-119-a-watch-that-opens-late.md): a watch skipped changes in silence while one replica had no room for it.
- [Bug 120](bugs/bug-120-a-halted-nations-vote.md): a halted nation's vote got out, and revoked a partner.
- [Bug 121](bugs/bug-121-versions-that-go-back.md): after a restore, stations kept the lost ledger's bookings.
- [Bug 122](bugs/bug-122-no-key-just-after-a-grant.md): just after a grant, orders were refused for a key that was there.
- [Bug 123](bugs/bug-123-a-grant-that-is-revoked-already.md): a grant was given a mandate that was revoked already.
- [Bug 124](bugs/bug-124-a-leader-without-the-key.md): a leader without the mandate's key kept the lead.
- [Bug 125](bugs/bug-125-a-disk-of-another-accord.md): a satellite's disk from an earlier charter halted every nation.
- [Bug 126](bugs/bug-126-a-change-of-key-is-no-revocation.md): after a change of key, orders were told of a revocation that nobody had voted for.
- [Bug 127](bugs/bug-127-a-loan-after-a-bar.md): a nation lent to a partner after its bar on that partner was answered.
- [Bug 128](bugs/bug-128-crossed-loans.md): an order was refused for quota that its nation had only just lent.
- [Bug 129](bugs/bug-129-deeds-that-nobody-signs.md): a gift was debited though no quorum would sign it, and a deed that was a day late stayed pending for ever.
- [Bug 130](bugs/bug-130-a-queued-order-beyond-its-range.md): a queued order could get a window beyond its 72 hours.
- [Bug 131](bugs/bug-131-three-small-untruths.md): three answers said less than was known.
- [Bug 132](bugs/bug-132-a-long-log-from-before-a-new-key.md): a long log from before a new key never came through a relay.
- [Bug 133](bugs/bug-133-a-count-after-a-checkpoint.md): after a checkpoint, the status gave too low a count of a partner's deeds.
- [Bug 134](bugs/bug-134-a-nation-that-lacks-its-key.md): a nation that lacks its new key is not heard (open).
- [Bug 135](bugs/bug-135-a-restore-changes-the-timetables.md): a restore from an old backup changed the nation's contacts, and partners' orders expired.
- [Bug 136](bugs/bug-136-a-resumed-accord.md): an Accord that was stopped and resumed lost its sealed orders.
- [Bug 138](bugs/bug-138-an-order-for-the-old-place.md): the console ordered another place than the one in its form.
- [Bug 139](bugs/bug-139-a-launch-whose-clock-was-ahead.md): a satellite that was launched with its clock ahead took no command, even once it was set right.
- [Bug 140](bugs/bug-140-a-stride-over-own-seconds.md): a gift whose proof was too large hid the nation's own seconds, and an order for them was refused.
- [Bug 141](bugs/bug-141-no-energy-for-an-uncleared-hour.md): an order that fitted an uncleared hour was told that its nation lacked energy.
- [Bug 142](bugs/bug-142-a-floor-of-what-was-left.md): the floor was a quarter of what was still in reach, and not of the share.
- [Bug 143](bugs/bug-143-revoked-on-one-satellite-only.md): a queued order for a place expired as revoked, though one of its satellites only awaited a key.
- [Bug 144](bugs/bug-144-revoked-in-its-sightings-only.md): a queued order for a place expired as revoked, though other imagers could have taken it.
- [Bug 145](bugs/bug-145-a-station-that-is-silent-for-a-moment.md): an order was refused for good though its station was silent only for a moment.
- [Bug 146](bugs/bug-146-a-queue-that-uses-up-the-asks.md): while no lender had its witnesses, queued orders held up new ones at the leader.
- [Bug 147](bugs/bug-147-a-stride-over-the-hours-edge.md): a search strode over the next hour, and refused an order that fitted its nation's own quota.
- [Bug 148](bugs/bug-148-a-returned-loan-in-the-proof.md): a loan that had been given back made the nation's own share need a proof.
- [Bug 149](bugs/bug-149-a-rotation-loses-the-state.md): a satellite that restarted just after its log was rotated threw away a sound disk.
- [Bug 150](bugs/bug-150-a-disowned-log.md): A partner that disowned its log and fell silent stopped every list.
- [Bug 153](bugs/bug-153-a-floor-that-withheld-too-much.md): a lender at its floor withheld what was no part of it, if it was asked for more.
- [Bug 154](bugs/bug-154-a-thiefs-word-outlives-its-fork.md): a thief's timetables, terms and testimonies outlived its fork.
- [Bug 155](bugs/bug-155-revoked-sightings-crowd-out-the-rest.md): an order for a place was refused as revoked, though a later sighting only awaited a key.
- [Bug 156](bugs/bug-156-timetables-after-a-set-back.md): After the time was set back, a nation's own stations kept no contact.
- [Bug 157](bugs/bug-157-a-station-that-was-far-behind.md): A station that started far behind lost the bookings that came before its clock was set.
- [Bug 158](bugs/bug-158-a-pause-without-a-clock-file.md): a deployed satellite that was paused in an order's window reported it executed.
- [Bug 168](bugs/bug-168-kept-heads-pass-for-heartbeats.md): With a wrong clock, what a relay had kept passed for fresh news.
- [Bug 167](bugs/bug-167-a-fraction-of-a-second.md): `boreal policy --retention 500ms` succeeded and changed nothing.
- [Bug 166](bugs/bug-166-a-watch-that-goes-back.md): a watch of one order could show an older state after a newer one.
- [Bug 169](bugs/bug-169-notices-that-seem-too-far-ahead.md): a nation whose time was behind dropped partners' deeds, timetables and votes for good.
- [Bug 151](bugs/bug-151-a-lost-setting-of-the-time.md): a ledger that had lost a setting of its time granted orders that no satellite took.
- [Bug 152](bugs/bug-152-an-early-run-of-the-first-launch.md): a second launch ran an order that the first had started early.
- [Bug 159](bugs/bug-159-one-key-outweighs-the-stations.md): a leader that lacked one satellite's key made way for a sibling that reached few stations.
- [Bug 160](bugs/bug-160-a-hand-over-that-fails.md): after a hand-over that failed, orders were refused for a key or stations that the sibling had.
- [Bug 161](bugs/bug-161-borrowing-ahead-with-no-way-back.md): a nation that could make no deed went on borrowing ahead.
- [Bug 162](bugs/bug-162-rivals-swap-for-ever.md): two nations that wanted the same window swapped its seconds for ever.
- [Bug 171](bugs/bug-171-refusals-for-want-of-a-mirror.md): a leader whose mirror could not be written refused every order that had to borrow.
- [Bug 173](bugs/bug-173-windows-in-the-past-after-a-thaw.md): just after a thaw, orders got windows hours in the past.
- [Bug 176](bugs/bug-176-a-flood-takes-the-disks-files.md): callers with no token crashed replicas that had a low limit on open files.
- [Bug 187](bugs/bug-187-slow-watchers.md): slow readers of a watch filled a replica's memory, and were not disconnected.
- [Bug 196](bugs/bug-196-a-setting-that-did-nothing.md): the way out of a halt for a lost setting of the time did nothing.
- [Bug 202](bugs/bug-202-an-overruling-hid-a-lost-setting.md): an overruled nation accepted orders that it knew a satellite would drop.
- [Bug 177](bugs/bug-177-testimony-in-a-leap.md): a testimony that was heard in a leap barred the nation's own hours.
- [Bug 178](bugs/bug-178-a-set-back-in-a-halt.md): setting the time back in a halt left lanes closed.
- [Bug 179](bugs/bug-179-timetables-turned-down-in-a-leap.md): timetables that partners had turned down in a leap were never published again.
- [Bug 180](bugs/bug-180-a-segment-that-was-counted-short.md): a nation could write a segment with more records than a satellite decodes.
- [Bug 181](bugs/bug-181-a-log-disowned-again-and-again.md): a partner with a new key could disown its log every five seconds.
- [Bug 182](bugs/bug-182-a-thiefs-timetables-and-a-checkpoint.md): a thief's timetables outlived a checkpoint.
- [Bug 183](bugs/bug-183-a-disowned-log-and-a-sibling.md): a replica that held a disowned log was never filled by its siblings.
- [Bug 184](bugs/bug-184-a-heartbeat-from-the-future.md): after one heartbeat from a clock that was ahead, a partner was not heard through relays.
- [Bug 185](bugs/bug-185-the-newest-certificate.md): beyond 64 rulings, a new certificate might not overtake its log.
- [Bug 186](bugs/bug-186-a-liars-hours.md): a liar could make each page of its claims read millions of records.
- [Bug 165](bugs/bug-165-a-timeline-of-one-page.md): the console drew only the first page of a satellite's orders.
- [Bug 164](bugs/bug-164-a-sleep-through-a-suspension.md): after a suspension, satellites and stations woke late by its length.
- [Bug 163](bugs/bug-163-a-freeze-without-a-signal.md): an order was `executed` though its satellite was frozen for its whole window.
- [Bug 170](bugs/bug-170-a-stop-that-the-exec-forgot.md): a satellite that was told to stop just as it started ran on.
- [Bug 175](bugs/bug-175-a-vote-cast-again-after-a-set-back.md): a vote that was cast again after `set-time` vanished.
- [Bug 172](bugs/bug-172-a-lapsed-vote-holds-safe-mode.md): a lapsed vote kept a nation in safe mode for 33 days.
- [Bug 188](bugs/bug-188-a-change-of-key-lifts-a-revocation.md): a routine change of key lifted a revocation on some satellites.
- [Bug 192](bugs/bug-192-a-revocation-that-ends-nothing.md): a revocation could carry and end nothing.
- [Bug 201](bugs/bug-201-a-change-of-key-undoes-a-reinstatement.md): a change of key undid a reinstatement that was open beside it.
- [Bug 209](bugs/bug-209-the-last-mandate.md): one motion could use up a nation's mandates.
- [Bug 211](bugs/bug-211-a-key-replaced-on-some-satellites.md): a key that was replaced on only some satellites could get them back.
- [Bug 174](bugs/bug-174-a-clean-restart-among-five.md): with two replicas of five dead, a clean restart of a third stops the nation.
- [Bug 193](bugs/bug-193-a-word-for-a-copy.md): after a word for a copy of a disk, the cleanly stopped original passes for current.
- [Bug 189](bugs/bug-189-a-hung-first-replica.md): while the first replica hung, a file with one invalid order never got through.
- [Bug 190](bugs/bug-190-what-a-revoked-token-kept.md): a revoked token went on downloading a backup, and kept its connections.
- [Bug 191](bugs/bug-191-a-watch-loses-a-queued-order.md): a watch of one satellite showed an order as queued, and never its grant or its ending.
- [Bug 194](bugs/bug-194-seconds-that-had-just-moved.md): an order was refused for quota that its lender had just passed on.
- [Bug 197](bugs/bug-197-waiting-for-witnesses-that-stay-away.md): for six seconds after a cut, orders that must borrow wait for witnesses that are not coming back.
- [Bug 203](bugs/bug-203-a-timeline-that-lacks-orders.md): the console's timeline did not say whose orders it might lack.
- [Bug 204](bugs/bug-204-which-key-a-grant-names.md): the console told a voter that a grant named the charter's key.
- [Bug 195](bugs/bug-195-refused-and-then-granted.md): an order was refused for quota that a lender near its floor would have lent it alone.
- [Bug 198](bugs/bug-198-stations-told-only-six-hours.md): a nation's stations flew nothing once its control had been down for seven hours.
- [Bug 199](bugs/bug-199-votes-after-a-setting-back.md): a vote that came while a nation's time was ahead was missing there after the setting back.
- [Bug 200](bugs/bug-200-a-second-timetable-after-a-leap.md): a partner kept timetables from a leap that their nation had replaced.
- [Bug 205](bugs/bug-205-handshakes-on-a-thin-link.md): after a cut, the handshakes on a thin link timed out together, again and again.
- [Bug 207](bugs/bug-207-a-flood-of-challenges.md): one nation's challenges crowded out another's at a relay.
- [Bug 206](bugs/bug-206-a-survey-that-began-too-late.md): an order in a batch used up a lender's answers on one hour, and was refused though the next was free.
- [Bug 208](bugs/bug-208-waiting-for-a-deed-without-a-key.md): every borrower of an hour waited for a deed that its giver lacked the key to sign.
- [Bug 210](bugs/bug-210-a-clock-that-gains-during-an-order.md): a clock that gained a second during an order cost the order that begins as it ends.
- [Bug 212](bugs/bug-212-a-no-while-a-key-is-sought.md): just after a change of key, a lender said no, and its partners' orders were refused.
- [Bug 221](bugs/bug-221-a-slow-lender-taken-for-deaf.md): on a slow link, an order was refused while its loan was on the way.
- [Bug 213](bugs/bug-213-a-station-with-nothing-to-fly.md): partners counted on a station that had lost its contacts with its disk.
- [Bug 214](bugs/bug-214-a-late-report-of-an-era.md): a late report from a satellite's former boot stopped orders that its new boot would take.
- [Bug 215](bugs/bug-215-a-restore-after-a-leap.md): a nation that was restored after a leap of its time planned other contacts than it had published (partly open).
- [Bug 216](bugs/bug-216-a-stride-over-the-same-givers-gift.md): a gift whose proof was too large hid the same giver's next seconds.
- [Bug 217](bugs/bug-217-a-relay-that-keeps-its-turn.md): a lying relay kept its turn, and hid a partner's orders that another could have brought.
- [Bug 218](bugs/bug-218-a-leader-that-is-refilling.md): a leader that was filling its mirror did not make way.
- [Bug 219](bugs/bug-219-a-flood-of-checkpoints.md): a liar's flood of checkpoints slowed a partner's orders.
- [Bug 220](bugs/bug-220-a-clock-let-go-by-rounding.md): rounding, or small steps of a satellite's clock, ended its holding back.
- [Bug 222](bugs/bug-222-three-copies-on-a-thin-link.md): on a thin link the Go client sent a batch to every replica at once, and no copy arrived in time.
- [Bug 223](bugs/bug-223-a-retry-of-an-order-saved-late.md): `order submit` took its own retry for another order, if a paused replica had saved the first late.
- [Bug 227](bugs/bug-227-uncleared-by-its-own-deed.md): a reinstated nation refused its own quota because of its own pending deed.
- [Bug 228](bugs/bug-228-no-token-after-ten-thousand.md): a nation that had made 10,000 tokens could never make another.
- [Bug 229](bugs/bug-229-a-flipped-bit-in-the-format.md): one flipped bit passed for another version, and stopped a replica.
- [Bug 231](bugs/bug-231-a-late-deed-lowers-the-count.md): a late deed lowered partners' count of its giver's deeds, and borrowers waited for one that they had.
- [Bug 232](bugs/bug-232-a-backup-from-during-a-halt.md): a backup that was taken during a thief's halt could never be put to work.
- [Bug 233](bugs/bug-233-a-rehearsal-that-shows-no-halt.md): the runbook's rehearsal of a halt locked its operator out.
- [Bug 224](bugs/bug-224-quota-of-an-order-that-may-have-run.md): partners showed as free the quota that a `cut_short` or `no_record` order still held.
- [Bug 225](bugs/bug-225-an-order-that-ran-unseen.md): the console's timeline left out an own order that ran while the page was not looking.
- [Bug 226](bugs/bug-226-an-empty-argument.md): `order watch ""` followed every order, and exited with 0 when any one ended.
- [Bug 236](bugs/bug-236-a-mirror-closed-under-its-readers.md): a clean stop could panic, and the next start set a sound ledger aside.
- [Bug 237](bugs/bug-237-renewals-spent-at-once.md): a moment's failure of the mirror's disk hid partners' orders for 30 s.
- [Bug 234](bugs/bug-234-patience-used-up-by-a-slow-link.md): a slow link used up the patience with a lender that gave all it was asked for, and orders were refused.
- [Bug 235](bugs/bug-235-a-slow-no-uses-up-patience.md): on a very slow link, a lender's no used up the patience with it, and the next order was refused.
- [Bug 240](bugs/bug-240-a-batchs-time-ran-while-it-arrived.md): a batch whose body took over 5 s to arrive always got 503.
- [Bug 239](bugs/bug-239-a-deed-that-waits-past-its-hour.md): a deed that waited for another until its hour was forgotten stayed in transit for good.
- [Bug 241](bugs/bug-241-places-wait-for-every-silent-station.md): a refusal of an order for a place waited for stations that could not have helped it.
- [Bug 230](bugs/bug-230-liars-take-turns.md): lying relays, one after another, could hide a partner's orders for more than 10 s, and one could hide its deeds.
- [Bug 242](bugs/bug-242-a-slow-link-never-came-back.md): at a round trip of over 3.3 s, a link never came back after a cut.
- [Bug 243](bugs/bug-243-side-calls-hung-up-too-soon.md): on a thin link, a lying relay could still hide a partner's deeds, and honest relays that shared one were slowed.
- [Bug 245](bugs/bug-245-a-watch-that-never-opens.md): at a round trip of over 333 ms, a watch that needed a new connection never opened.
- [Bug 249](bugs/bug-249-a-timer-for-each-owner-and-relay.md): the fix of bug 230 kept starved replicas of a large Accord from hearing each other.
- [Bug 250](bugs/bug-250-replicas-under-two-charters.md): at a founding, replicas with different charters formed one group, and gave different answers.
- [Bug 251](bugs/bug-251-a-loan-that-waits-taken-for-a-no.md): an order was refused though its loan had come, if that waited for a third nation's deed.
- [Bug 244](bugs/bug-244-old-news-of-stations.md): after a pause or an outage, orders were refused for stations that had come back meanwhile.
- [Bug 252](bugs/bug-252-one-timeout-for-a-whole-file.md): `order submit --file` and long lists gave up after 15 s, however well they were going.
- [Bug 253](bugs/bug-253-an-old-gift-in-transit-again.md): after the retention, the retry of a gift that had arrived said that it was in transit.
- [Bug 246](bugs/bug-246-a-mirror-whose-writes-hang.md): a replica whose mirror's writes hung refused orders that a partner would have lent for.
- [Bug 247](bugs/bug-247-an-alarm-that-promised-lending.md): the console said that lending still worked when too few witnesses were left.
- [Bug 254](bugs/bug-254-a-folders-name-as-a-pattern.md): a mandate's key was never found in a folder with brackets in its name.
- [Bug 255](bugs/bug-255-a-negative-election-timeout.md): a negative election timeout made a replica panic.
- [Bug 259](bugs/bug-259-a-deed-that-rests-on-a-thiefs.md): a partner's deed that rested on a thief's stayed in transit for good, and its receiver never listed it (partly a true limit).
- [Bug 260](bugs/bug-260-a-key-in-place-taken-for-missing.md): a key that had just been put in place could be taken for missing.
- [Bug 248](bugs/bug-248-a-leader-that-lost-a-few-links.md): a leader that has lost only a few links refuses orders that a sibling would grant.
- [Bug 256](bugs/bug-256-one-full-contact.md): one full contact made a nation refuse orders that partners would have lent for elsewhere in their range.
- [Bug 257](bugs/bug-257-passes-still-being-planned.md): just after a founding, orders were refused `no_pass` while their passes were still being planned.
- [Bug 258](bugs/bug-258-a-search-just-after-a-restart.md): a replica that had just restarted or woken said that opportunities couldn't be had.
- [Bug 262](bugs/bug-262-a-double-click-orders-twice.md): a double click in the console placed two orders.
- [Bug 263](bugs/bug-263-copies-of-a-read-share-a-thin-link.md): on a far and thin link, the client's copies of a read kept each other from arriving.
- [Bug 264](bugs/bug-264-revision-zero.md): a policy with `revision: 0` replaced any revision.
- [Bug 265](bugs/bug-265-a-revoked-token-at-the-lab.md): a revoked token could work the lab's controls at a replica that was cut off.
- [Bug 266](bugs/bug-266-advice-for-an-order-that-never-fits.md): an order larger than a satellite's whole budget was advised to queue.
- [Bug 267](bugs/bug-267-a-silent-watch-on-a-halted-nation.md): `order watch` waited in silence for an order that a halted nation lacked.
- [Bug 261](bugs/bug-261-a-leeway-that-never-fell.md): after one fast trial, slower ones lost their first hour of orders (a limit for the first seconds of the next run).
- [Bug 268](bugs/bug-268-a-large-booking-looked-like-silence.md): on a thin link, a large booking or report looked like silence, and was sent again for ever.
- [Bug 269](bugs/bug-269-seen-only-within-the-cutoff.md): a place that was seen only within the cutoff was refused as not visible.
- [Bug 270](bugs/bug-270-a-station-that-started-ahead.md): a station that started with its clock ahead, while its nation was down, forgot its next contacts.
- [Bug 271](bugs/bug-271-a-burst-on-a-deep-queue.md): on a thin link with one deep queue, a burst of orders looked like a cut, and redials kept it so.
- [Bug 281](bugs/bug-281-superseded-during-a-halt.md): an order that was superseded just before a new life began ended as `no_record`.
- [Bugs 272, 275 and 276](a-new-life.md): orders that the keepers held were not read back.
- [Bug 280](a-copy-elsewhere.md): a nation that was rolled back while its stations were down granted a second twice.
- [Bug 284](bugs/bug-284-two-branches.md): after a rollback that a start did not notice, lost orders were denied and dropped.
- [Bug 320](bugs/bug-320-a-panic-that-hung.md): under overload a replica could hang for good.
- [Bug 355](bugs/bug-355-a-promise-that-its-lender-forgot.md): the auditor blamed an order whose restored lender had forgotten its promise.
- [Bug 356](bugs/bug-356-a-slow-disk-taken-for-overload.md): a slow disk was taken for overload, and kept a wiped replica away for 18 s.
- [Bug 357](bugs/bug-357-lost-pleas-and-lost-answers.md): lost pleas stalled loans for 11 s after a link was mended.
- [Bug 375](bugs/bug-375-elections-that-feed-themselves.md): each election caused the next.
- [Bug 380](bugs/bug-380-a-deed-that-only-a-third-nation-has.md): a deed that counted stayed pending at its giver.
- [Bug 381](bugs/bug-381-a-late-timetable-in-the-simulator.md): the simulator repeated an old timetable.
- [Bug 382](bugs/bug-382-safe-mode-without-a-restart.md): new mandates put a satellite back into safe mode.
- [Bug 421](bugs/bug-421-a-ruling-took-no-room.md): the auditor gave a ruling no room on the uplink.
- [Bug 514](bugs/bug-514-a-flush-on-board-cost-windows.md): a slow disk on board cost windows and receipts.
- [Bug 517](bugs/bug-517-direct-too-soon.md): the status said `direct` too soon.
- [Bug 520](bugs/bug-520-work-in-a-blackout.md): a satellite worked in a blackout.
- [Bug 525](bugs/bug-525-data-that-nobody-received.md): data counted as down too soon.
- [Bug 550](bugs/bug-550-four-tests-that-failed-in-ci.md): four tests that failed in CI, and three that failed once.
- [Bug 553](bugs/bug-553-checks-that-were-weakened.md): checks had been weakened.
- [Bug 600](bugs/bug-600-a-lost-best-angle.md): a short silence cost a desk its best angle. See also [links on a full machine](steady-tests.md).
- [Bug 283](bugs/bug-283-a-lost-attempt.md): an old ledger said that a retryable refusal never ran, though its next attempt had.
- [Bug 273](bugs/bug-273-two-lost-nations.md): two nations of four that lost their disks together could never come back.
- [Bug 300](bugs/bug-300-a-reboot-of-nation-and-satellite.md): a reboot of a nation and a satellite cost every sealed order there.
- [Bug 290](bugs/bug-290-paired-too-soon.md): the status said `paired` before all of the pair were, and did not name the dead replica that others waited for.
- [Bug 291](bugs/bug-291-a-fork-between-lives.md): partners went on blaming a new life for a fork.
- [Bug 277](bugs/bug-277-new-lives-in-turn.md): new lives in turn granted nothing for days, and nothing said why (narrowed, and now a stated limit).
- [Bug 292](bugs/bug-292-a-boot-that-was-dated-late.md): after a late first report, windows well after a restart ended as `no_record`.
- [Bug 294](bugs/bug-294-each-leader-gave-one-more-second.md): each new leader gave a faltering lender one more second, so elections put off a refusal.
- [Bug 293](bugs/bug-293-the-time-under-a-new-key.md): an order that went up under the old key was missed, since only the new key gave the time.
- [Bug 301](bugs/bug-301-a-loan-that-stalls-during-its-ask.md): a slot that stalled during an ask made its refusal final.
- [Bug 302](bugs/bug-302-a-deed-that-only-its-receiver-has.md): a lender lost a delivered deed before publishing it, so no other nation heard of it.
- [Bug 310](bugs/bug-310-the-wrong-lack.md): a refusal named what the nation lacks, and not what its partners lack too.
- [Bug 303](bugs/bug-303-a-rollback-past-a-delivered-loan.md): a lender that is rolled back past a delivered loan can grant it again (open).
- [Bug 330](bugs/bug-330-a-final-no-before-a-replan.md): `no_pass` could be final while a fresh orbit's contacts are replanned.
- [Bug 310](bugs/bug-310-the-wrong-lack.md): a refusal names what the nation lacks, and not what its partners lack too (open).
- [Bug 303](bugs/bug-303-a-rollback-past-a-delivered-loan.md): a lender that is rolled back past a delivered loan could grant it again.
- [Bug 330](bugs/bug-330-a-final-no-before-a-replan.md): `no_pass` can be final while a fresh orbit's contacts are replanned (open).
