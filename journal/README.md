# The journal

One file for each decision: the problem, the options and their numbers, and our wrong guesses. Each tells how things stood
when it was written. [The architecture](../docs/architecture.md) says how they stand now.

## Where to start

These twelve give the whole story. The list after them has every entry, by subject.

1. [prior-art](prior-art.md): the idea, and where it comes from.
2. [the-deal](the-deal.md): how a satellite's seconds are divided.
3. [deeds-by-the-hour](deeds-by-the-hour.md): how quota moves between nations.
4. [ledger-as-a-machine](ledger-as-a-machine.md): how a nation's replicas come to the same answer.
5. [disks-that-forget](disks-that-forget.md): why a replica doesn't trust its own disk.
6. [waiting-in-the-ledger](waiting-in-the-ledger.md): how an order borrows in one round trip.
7. [the-floor](the-floor.md): how a lender protects itself, after two rules that lost.
8. [naming-deeds](naming-deeds.md): how a revocation stops a stolen key from backdating.
9. [vouching-for-the-time](vouching-for-the-time.md): how a wrong clock once ran an order twice.
10. [judging-a-drill](judging-a-drill.md): how the promises are checked.
11. [testing-the-tests](testing-the-tests.md): how we know that the checks can fail.
12. [the-large-accord-again](the-large-accord-again.md): what holds with 32 nations, and what still misses.

[documents-for-readers](documents-for-readers.md#where-the-system-departs-from-its-first-plan) has one table of where the first plan was wrong.

## Quota and deeds
- [prior-art](prior-art.md): what we take from escrow, demarcation and fencing.
- [the-deal](the-deal.md): each satellite's seconds are dealt in short blocks, spread evenly by share.
- [deeds-by-the-hour](deeds-by-the-hour.md): a deed covers one hour of one satellite.
- [modelling-deeds](modelling-deeds.md): what a model of deeds and revocations found, and the first limits on backdating.
- [deeds-for-their-parties](deeds-for-their-parties.md): a ledger commits only the deeds that it gives, receives or rests on, and the rest are news.
- [attacking-amendments](attacking-amendments.md): one roster could take a nation off its own stations, one flood of signatures could stall a ledger, and honest replicas could differ in two ways.
- [attacking-shares-and-recovery](attacking-shares-and-recovery.md): a model excused the overlap that it was meant to rule out, a revoked key could still give a share away, and one liar could use up a nation's mandates.
- [attacking-the-carriage](attacking-the-carriage.md): a partner could hold up its own revocation with checkpoints, stall a ledger with deeds to others, and crash the next pilot.
- [fewer-deeds](fewer-deeds.md): no loan is asked ahead for a single order, and hours are still dealt among all nations.
- [naming-deeds](naming-deeds.md): votes name deeds in a hash tree, and a deed is void once a majority has voted without it.
- [attacking-authority](attacking-authority.md): a review of votes, inventories and budgets found five faults where they meet.
- [countersigned-rosters](countersigned-rosters.md): a charter key alone names no replica, and what the first model of rosters left out.
- [whole-hashes](whole-hashes.md): a motion or a ruling is named by all 256 bits of its hash, also for people.
- [unasked-gifts](unasked-gifts.md): quota is graded, so that no partner can get under an order by giving.
- [one-sequence-of-rulings](one-sequence-of-rulings.md): every amendment is ordered by ballots, a motion names its electorate, and an old key's mandates end by motions.
- [giving-a-share](giving-a-share.md): a gift is a ruling that its giver's ledger has pledged, and what a review and the simulator found wrong with that.
- [rulings-on-a-thin-uplink](rulings-on-a-thin-uplink.md): rulings crowded orders out of small contacts, twice needlessly.
- [a-new-life](a-new-life.md): a restored ledger sleeps until a vote for its own key, its share thaws only on proof, and each key has its own range of every log.
- [inheriting-contacts](inheriting-contacts.md): a new life asks its stations which contacts they expect, since partners' orders count on those.
- [charter-file](charter-file.md): the charter is YAML, and its meaning is signed, not its text.

## Lending
- [waiting-in-the-ledger](waiting-in-the-ledger.md): orders that need a loan wait in the ledger, and the leader decides them.
- [late-orders](late-orders.md): waiting before a lane passes idle quota, exact loans, asking ahead, and the length of blocks.
- [racing-for-quota](racing-for-quota.md): idle partners are asked first, and what didn't cure second round trips.
- [cancelled-and-sealed](cancelled-and-sealed.md): heavy cancelling costs fill, and sealing later would cost orders.
- [lending-ahead](lending-ahead.md): the first forecast, and pulling against pushing.
- [the-reserve](the-reserve.md): what a reserve costs and buys; its 4% was later replaced by the cushion.
- [the-last-call](the-last-call.md): lenders once kept a cushion until the borrower's last call.
- [the-floor](the-floor.md): a lender keeps room for typical orders across the fleet, and what raids left of it.
- [pacing-asks](pacing-asks.md): each lender once had an allowance of asks, which refused orders.
- [asking-through-a-third-nation](asking-through-a-third-nation.md): a signed ask goes round a cut link, as the logs do.

## A nation's ledger and its disks
- [ledger-as-a-machine](ledger-as-a-machine.md): replicas share commands, and each works out their effects.
- [causes-and-defaults](causes-and-defaults.md): a refusal says why no loan came, and the ledger alone decides a missing `acknowledge`.
- [bounding-the-ledgers-work](bounding-the-ledgers-work.md): impossible timetables are refused, proofs use bit sets, and the queue counts its steps.
- [raft-on-pebble](raft-on-pebble.md): the log and the state are two stores, and only the log waits for fsync.
- [disks-that-forget](disks-that-forget.md): every start calls the roll, since an old disk looks like a good one.
- [an-early-roll-call](an-early-roll-call.md): a replica asks its siblings before it opens its stores, since that can take seconds and one of them may die meanwhile.
- [an-old-copy-keeps-quiet](an-old-copy-keeps-quiet.md): a restored nation publishes nothing that would halt its newer disks.
- [a-leader-that-spun](a-leader-that-spun.md): an endless loop stopped a nation, since its leader still sent heartbeats.
- [a-stalled-replica](a-stalled-replica.md): its own pause is no sign that it is cut off; starvation still is.
- [holes-in-a-store](holes-in-a-store.md): a store can open with writes missing, so each batch is tallied.
- [room-on-disk](room-on-disk.md): Pebble reserves no room, and a partner can fill only its own.
- [sweeping-late-orders](sweeping-late-orders.md): orders are forgotten by serial, and the few that end late by an index.
- [a-month-of-history](a-month-of-history.md): lists over a month needed indexes by day, and a checkpoint is shown to be a snapshot.
- [a-clean-stop](a-clean-stop.md): a token in a sibling's memory shows that a restarted replica's disk is current.
- [upgrades](upgrades.md): one version number, switched by a command, and checksums that replicas compare.

## Partners' logs
- [following-feeds](following-feeds.md): how a follower leaves a bad source, goes round a cut and lays the blame.
- [vouching-for-a-feed](vouching-for-a-feed.md): a replica signs the time only within 3 s of a read barrier.
- [mirroring-claims](mirroring-claims.md): partners' orders go into a mirror outside Raft, packed on the wire.
- [a-damaged-mirror](a-damaged-mirror.md): a damaged mirror is replaced while the replica runs.
- [catching-up](catching-up.md): a backlog is spread out, so that live orders keep their processors.
- [claims-before-deeds](claims-before-deeds.md): after a long cut, partners' orders came first, while deeds still went through Raft.
- [votes-apart-from-bulk](votes-apart-from-bulk.md): votes go round the logs in a bulletin, and a busy log is nobody's fault.
- [budgets-for-memory](budgets-for-memory.md): callers are checked before their messages are read, and a giver's deeds have a budget.

## Stations and satellites
- [rosters](rosters.md): a nation changes its own stations and keys, and processes that know none of each other's keys still meet.
- [orbits-and-passes](orbits-and-passes.md): SGP4 on a grid with curves between, checked against published vectors.
- [light-and-angle](light-and-angle.md): sightings are cut down before the log, and the best angle is the narrowest cone that can be had.
- [what-slew-costs](what-slew-costs.md): every order claims the worst slew, which costs a crisis 2 to 5% of its work; blocks grow by as much.
- [antenna-scheduling](antenna-scheduling.md): antennas are planned by the hour, the longest unseen satellite first.
- [revising-timetables](revising-timetables.md): a revision moves only the contacts that must move, where planning afresh moved most.
- [flight-notices](flight-notices.md): pilots' notices are fetched as state and not read from a log, and what a liar can make them cost.
- [how-far-segments-reach](how-far-segments-reach.md): a held order goes on board before it is acknowledged.
- [sealing-in-a-flood](sealing-in-a-flood.md): orders that can't wait are sealed in every tick, however many are granted.
- [sealing-a-plan](sealing-a-plan.md): each owner is sure of its share of a contact, and may have leftovers.
- [missed-cutoffs](missed-cutoffs.md): they were orders on quota that fell with its lender.
- [room-for-a-proof](room-for-a-proof.md): a grant counts only on its owner's share of the uplink.
- [binding-targets](binding-targets.md): encrypted targets open only beside the sender and commands that they came with.
- [on-board-state](on-board-state.md): a satellite saves outcomes and authority, and no waiting command.
- [satellite-boots](satellite-boots.md): an owner believes only a boot that echoes its challenge.
- [wrong-clocks-in-space](wrong-clocks-in-space.md): clocks ignore jumps, and follow witnesses.
- [vouching-for-the-time](vouching-for-the-time.md): a satellite runs an order only near a time that its owner has signed.
- [missed-or-no-record](missed-or-no-record.md): a window that opened well after a restart is known not to have run.
- [data-that-comes-down](data-that-comes-down.md): a second receipt says where an order's data is, and a restart writes off what it has lost.
- [a-nations-time](a-nations-time.md): replicas keep the time by monotonic clocks, and an administrator can undo a leap.
- [attacking-the-clocks](attacking-the-clocks.md): an outage hid part of a leap, so an order ran twice, and a leap emptied the mirror.

## The API and its clients
- [the-order-endpoint](the-order-endpoint.md): orders bypass huma, and tokens cost no round trip.
- [client-failover](client-failover.md): the client hedges on silence, not on slowness.
- [a-backlog-waits-in-the-client](a-backlog-waits-in-the-client.md): calls beyond a window wait their turn, and open no connections.
- [admitting-orders](admitting-orders.md): a limit that follows delay, a line for each token, and a client that stops making overload worse.
- [a-map-to-work-on](a-map-to-work-on.md): OpenLayers and Natural Earth in a committed bundle, and an order that names both place and imager.
- [a-console-that-polls](a-console-that-polls.md): the console polls, so that its cost doesn't grow with the load.
- [watching-without-gaps](watching-without-gaps.md): the ledger notes which orders each batch changed, so a stream goes on at any replica.
- [campaigns](campaigns.md): the leader orders an area one scene at a time, the ledger refuses a second order, and how priority ranks them.

## Speed and size
- [baseline](baseline.md): the first commit that kept every promise, which later ones are measured against.
- [flat-out](flat-out.md): one thread decides, and everything else is moved off it.
- [waking-less](waking-less.md): on few cores we paid mostly for waking up, so a calm replica wakes less.
- [a-leaner-accord](a-leaner-accord.md): fewer messages, commits and garbage, a quicker successor to a leader, and why idle still costs over a core.
- [timers-that-may-be-late](timers-that-may-be-late.md): half of a replica's wake-ups were the runtime's monitor, and five other savings that didn't pay.
- [handshakes-at-a-return](handshakes-at-a-return.md): connections that come back together wait their random turn.
- [tuning-that-stays](tuning-that-stays.md): each trick was switched off in turn; the ballast and `mallopt` went.
- [flat-out-in-batches](flat-out-in-batches.md): less work for the applying thread, then a pipeline round it, and why both miss the target.
- [postgres-peer](postgres-peer.md): how PostgreSQL was tuned, to be a fair peer.
- [large-accord](large-accord.md): what 32 nations and 5,000 satellites showed.
- [the-large-tail](the-large-tail.md): among 32 nations, slow orders wait for lenders and behind deeds, so loans are fewer and larger.
- [the-large-accord-again](the-large-accord-again.md): with mixed traffic, kills and a burst, every promise held and the waits missed their aims.
- [the-hungry-leader](the-hungry-leader.md): timers found many short waits and no long one; a hungry leader no longer collapses, and the large Accord still misses.

## Trying it out, and judging it
- [a-whole-accord-on-one-machine](a-whole-accord-on-one-machine.md): 321 processes, none left behind, on a clock that stops with them.
- [slow-links](slow-links.md): our own proxy slows and cuts links, without root.
- [separate-machines](separate-machines.md): what breaking real machines found.
- [drilling-change](drilling-change.md): machines work each change out from the workload, and what growing, recovering and upgrading under load showed.
- [fill-reference](fill-reference.md): the scheduler that fill is measured against, and workloads that need borrowing.
- [traffic-that-cant-be-tuned-to](traffic-that-cant-be-tuned-to.md): `exact`, `plans`, `region` and `random`, and PostgreSQL on them.
- [judging-a-drill](judging-a-drill.md): the auditor bounds each event in time, and doesn't guess.
- [needless-refusals](needless-refusals.md): deeds are dated, so that each refusal can be held against what lay free at the time.
- [narrower-excuses](narrower-excuses.md): seven planted faults passed the audit, so each excuse now reaches only as far as its cause.
- [simulator](simulator.md): one seed drives the real rules through many faults.
- [simulating-a-workload](simulating-a-workload.md): the node and the simulator share one leader, and how close a simulated drill comes to a real one.
- [true-orbits](true-orbits.md): satellites fly orbits that the ground doesn't know, what the auditor may blame it for, and the figures of `physical`.
- [testing-the-tests](testing-the-tests.md): planted mistakes, and which test found each.
- [replaced-tests](replaced-tests.md): each fault test that was replaced, and its review.
- [replaced-tests-again](replaced-tests-again.md): the same review after lending was rewritten, and tests that lost their point without changing.
- [replaced-tests-a-third-time](replaced-tests-a-third-time.md): the same review after physics, campaigns and the new carriage of deeds.
- [replaced-tests-a-fourth-time](replaced-tests-a-fourth-time.md): the same review after shares, recovery and the sweeps of seeds, which gave the auditor new excuses.
- [checking-from-outside](checking-from-outside.md): a reviewer who never saw the code listed the promises, broke things under load, and judged the record.
- [reviewing-the-release](reviewing-the-release.md): the last such review, and an attack on the last fixes, which found a roll call that believed a former machine.
- [trying-it-as-a-stranger](trying-it-as-a-stranger.md): every documented command, from a clean clone on two cores, and a release whose checksums did not repeat.
- [two-drills-at-once](two-drills-at-once.md): CI plays two full-size drills side by side.
- [a-hundred-runs](a-hundred-runs.md): how the tests were cut to five minutes on two cores, and why some failed by chance.
- [sweeping-seeds](sweeping-seeds.md): what tens of thousands of simulator seeds found, and which were the system's fault.
- [documents-for-readers](documents-for-readers.md): promises and limits got a page each, and where the system departs from its first plan.
