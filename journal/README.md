# The journal

One file for each decision: the problem, the options and their numbers, and our wrong guesses. Each tells how things stood
when it was written. [The architecture](../docs/architecture.md) says how they stand now, and [the-first-plan](the-first-plan.md) where that departs from what we set out to build.

## The twenty that matter most

| decision | what we chose, and over what |
|---|---|
| [Prior art](prior-art.md) | What we take from escrow, the demarcation protocol and fencing tokens. |
| [The deal](the-deal.md) | Each satellite's seconds are dealt in short blocks, so every nation has some near any moment. |
| [Deeds by the hour](deeds-by-the-hour.md) | Quota moves by a signed deed for one hour of one satellite. |
| [Witnesses](countersigning.md) | A deed counts only once witnesses have signed it, so that no lender can lend a thing twice. |
| [No grant on a promise](bugs/bug-584-a-grant-on-a-promise.md) | We gave up [earmarks](earmarks.md), which borrowed in one round trip, since a grant could fail afterwards. |
| [Direct delivery](direct-delivery.md) | Witnesses answer the borrower too, so a loan takes three crossings. |
| [One controller](one-controller.md) | Orders that lack quota wait in the ledger, and one pure controller decides them. |
| [A true no](a-no-says-what-is-known.md) | A refusal is final only if no silent peer could have changed it. |
| [The lane follows demand](the-lane-follows-demand.md) | When an order borrows, rather than pass partners' idle quota. |
| [The home half](the-home-half.md) | Partners' routine orders leave each nation half of its share. |
| [Hearsay](hearsay.md) | A bystander checks a deed only when a loan of its own rests on it. |
| [The ledger as a machine](ledger-as-a-machine.md) | Replicas share commands, and each works out their effects. |
| [Upgrades](upgrades.md) | Frozen rules apply an earlier release's log, so that all that was stored opens. |
| [Disks that forget](disks-that-forget.md) | Every start calls the roll, since an old disk looks like a good one. |
| [Keepers hold the log](keepers-hold-the-log.md) | Nothing is confirmed before most keepers have it, and [a recovery needs no partner](a-recovery-needs-no-partner.md). |
| [One failure detector](one-failure-detector.md) | A peer is up, unknown or down, by bytes received and measured round trips. |
| [Mirroring claims](mirroring-claims.md) | Partners' orders go into a mirror outside Raft, so that a return stalls nobody. |
| [Vouching for the time](vouching-for-the-time.md) | A satellite runs an order only near a time that its owner has signed. |
| [The simulator](simulator.md) | One seed drives the real rules through many faults, and [an auditor](judging-a-drill.md) judges the record. |
| [Where the time goes](where-the-time-goes.md) | The main job beside its limits, from which all the speed work follows. |

The rest of this page lists every entry by subject.

## Where the time goes
- [an-orders-time](an-orders-time.md): how every order says where its wait went, and what that costs.
- [where-the-time-goes](where-the-time-goes.md): the main job at 39a8fefa, on 27 machines and on one, beside its limits.
- [where-the-time-goes-with-the-stream](where-the-time-goes-with-the-stream.md): `crisis` after streamed rounds, from the drill's own report.
- [the-table-from-one-command](the-table-from-one-command.md): every drill's report gives that table, how it counts a limit, and what measuring costs.
- [hard-workloads](hard-workloads.md): four kinds of traffic that we handled badly, and why the PostgreSQL peer deadlocked.
- [figures-after-the-six-causes](figures-after-the-six-causes.md): each hard workload on a quiet machine, and the rate flat out, which fell.
- [figures-after-the-log](figures-after-the-log.md): the same again once keepers flush the log. Flat out rose, and so did each wait for keepers.
- [figures-at-ledger-45](figures-at-ledger-45.md): the release beside `39a8fefa` and the baseline, and each target, met or missed.
- [the-world-after-the-six-causes](the-world-after-the-six-causes.md): `world` on 18 and on 27 machines, with its history and its faults, and the next bottleneck.
- [the-world-a-third-time](the-world-a-third-time.md): `world` on 27 machines again, with bulk work and returns mended.
- [a-return-on-crowded-cores](a-return-on-crowded-cores.md): a return's seconds go in the leader's processor, and relays sent backlogs twice.
- [a-tardy-lender](a-tardy-lender.md): late answers count as distance, for a small gain.
- [the-world-a-fourth-time](the-world-a-fourth-time.md): `world` on 27 machines, where a return takes 16 s; and its knee, at five to seven times the peak.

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
- [hearsay](hearsay.md): a bystander takes others' deeds unchecked, and checks a slot when a loan of its own rests on it.
- [small-nations-proofs](small-nations-proofs.md): three quarters of the uplink are dealt equally.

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
- [the-lane-follows-demand](the-lane-follows-demand.md): orders with long ranges borrow on a satellite that is in a streak, and a plan no longer swells the forecast.
- [the-home-half](the-home-half.md): routine orders for places leave half of each share, and the floor is counted in groups.
- [a-search-follows-its-answer](a-search-follows-its-answer.md): an index of taken seconds, and one booking at a time in a burst.
- [a-cheap-no](a-cheap-no.md): orders that sleep until the bookings in their way end, and what a burst still waits for.
- [what-a-burst-waits-for](what-a-burst-waits-for.md): commits and other orders' loans, and hardly the search. PostgreSQL in bursts, and places a second.
- [a-nearly-best-angle](a-nearly-best-angle.md): five degrees of slant spare most loans.
- [proofs-among-many](proofs-among-many.md): asking no lender whose deeds would not fit the uplink.
- [second-asks-at-the-floor](second-asks-at-the-floor.md): quotes that show a lender's floor.
- [where-fill-is-lost](where-fill-is-lost.md): the floor in `world`, and the first hour of a crisis in service.

## A nation's ledger and its disks
- [ledger-as-a-machine](ledger-as-a-machine.md): replicas share commands, and each works out their effects.
- [upgrades](upgrades.md): a frozen copy applies the last release's log, and later releases drain theirs ([its tests](replaced-tests-upgrades.md)).
- [raft-on-pebble](raft-on-pebble.md): the log and the state are two stores, and only the log waits for fsync.
- [disks-that-forget](disks-that-forget.md): every start calls the roll, since an old disk looks like a good one.
- [two-survivors-pair-up](two-survivors-pair-up.md): beside a dead replica, the rest promise to work only together, and so can answer for each other.
- [stations-in-place-of-pairs](stations-in-place-of-pairs.md): the stations could replace pairs, but only by taking part in every election and commit.
- [a-copy-elsewhere](a-copy-elsewhere.md): a nation's records go to its stations and two partners, whose heads also catch a rollback.
- [streamed-rounds](streamed-rounds.md): each change goes to every station at once, with no wait for earlier answers.
- [flushes-that-stop-a-process](flushes-that-stop-a-process.md): why a keeper flushed twice in turn, light batches, nine keepers against five, and what still sets the p99 in service.
- [a-new-life](a-new-life.md): a halted nation comes back by its partners' vote, and assumes the worst of what it lost.
- [dead-stations](dead-stations.md): a nation that can't read its stations is mended only with proof of its keys, and the copy says which removals lost nothing.
- [replaced-tests-recovery](replaced-tests-recovery.md): the tests that changed with recovery, and why each is as strict.
- [an-old-copy-keeps-quiet](an-old-copy-keeps-quiet.md): a restored nation publishes nothing that would halt its newer disks.
- [a-stalled-replica](a-stalled-replica.md): its own pause is no sign that it is cut off; starvation still is.
- [holes-in-a-store](holes-in-a-store.md): a store can open with writes missing, so each batch is tallied.
- [room-on-disk](room-on-disk.md): Pebble reserves no room, and a partner can fill only its own.
- [a-month-of-history](a-month-of-history.md): lists over a month needed indexes by day, and a checkpoint is shown to be a snapshot.
- [the-ledger-in-parts](the-ledger-in-parts.md): five parts have packages of their own, and what stayed behind.
- [choosing-keepers](choosing-keepers.md): a nation waits for a few stations, and spares stand in for them.
- [keepers-hold-the-log](keepers-hold-the-log.md): the committed log and its bases go to the keepers, and every drill rebuilds a ledger from them.
- [a-recovery-needs-no-partner](a-recovery-needs-no-partner.md): a nation goes on from that log under its own mandate, and the copy's heads prove that it may.
- [a-recovery-reviewed](a-recovery-reviewed.md): what a second reader found in that design.
- [a-recovery-tested](a-recovery-tested.md): what a tester broke in it, on real processes.
- [which-copying-rules-stay](which-copying-rules-stay.md): a new life still reads only the copy, so nearly all of them.
- [who-goes-on-alone](who-goes-on-alone.md): the centre or the keepers, and the other's appeal to the partners.
- [long-transfers](long-transfers.md): snapshots, readings and backups that go on from where they broke.
- [a-starved-leader](a-starved-leader.md): a follower's patience follows its leader's lateness.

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
- [patching-segments](patching-segments.md): a station is sent only what it lacks.

## The API and its clients
- [streams-that-prove-their-end](streams-that-prove-their-end.md): a backup, export or list is judged by its own bytes, since a proxy can hide a break.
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
- [the-console-in-an-outage](the-console-in-an-outage.md): the frame needs only the status, and sets and campaigns go through the outbox.
- [finding-orders](finding-orders.md): an index lets a filtered list skip blocks of orders.
- [what-a-desk-met](what-a-desk-met.md): replacements that inherit, sheets that are sent again, and caps on borrowing.
- [what-a-partner-learns](what-a-partner-learns.md): what a claim and a receipt tell of a target.
- [loose-ends-at-the-doors](loose-ends-at-the-doors.md): certificates, repeats, files, and two limits with their proofs.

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
- [being-there](being-there.md): what an idle replica costs, and which heartbeats rest.
- [lines-that-rest](lines-that-rest.md): idle lines to partners' stations, and why 36 nations still don't start on one machine.
- [bulk-work-goes-last](bulk-work-goes-last.md): sealing, reports and forecasts keep out of desks' way.
- [five-million-claims](five-million-claims.md): a return in under ten seconds.
- [speed-work-tested](speed-work-tested.md): what a tester broke in all that, on real processes.
- [flat-out-again](flat-out-again.md): the leader's roofline, and overload.
- [loading-lanes-at-once](loading-lanes-at-once.md): a quicker start for a large ledger.

## Trying it out, and judging it
- [a-whole-accord-on-one-machine](a-whole-accord-on-one-machine.md): 321 processes, none left behind, on a clock that stops with them.
- [slow-links](slow-links.md): our own proxy slows and cuts links, without root.
- [separate-machines](separate-machines.md): what breaking real machines found.
- [fill-reference](fill-reference.md): the scheduler that fill is measured against, and workloads that need borrowing.
- [judging-a-drill](judging-a-drill.md): the auditor bounds each event in time, and doesn't guess.
- [simulator](simulator.md): one seed drives the real rules through many faults.
- [testing-the-tests](testing-the-tests.md): planted mistakes, and which test found each.
- [limits-row-by-row](limits-row-by-row.md): which limits follow from physics or the brief, and which are bugs.
- [why-each-limit-stays](why-each-limit-stays.md): the reason for each limit, and its finer print.
- [replaced-tests](replaced-tests.md): each fault test that was replaced, and its review ([up to `164d889`](replaced-tests-earlier.md), [just after it](replaced-tests-since-164d889.md), and [for ledger 45](replaced-tests-45.md)).
- [promises-at-ledger-42](promises-at-ledger-42.md): what the outside check found in earmarks and direct delivery, and how much of it did not run. [promises-at-ledger-44](promises-at-ledger-44.md): all 51 scenarios, and what each violation was. [promises-at-ledger-45](promises-at-ledger-45.md): the same with the new features, and each way of losing disks and keepers. [replaced-tests-45-outside](replaced-tests-45-outside.md): what was changed in that check.
- [promises-at-ledger-41](promises-at-ledger-41.md): what the outside check found in the controller, recovery and rosters, and what a disaster costs.
- [earlier-checks-of-the-promises](earlier-checks-of-the-promises.md): what the outside check found before its latest results, and [how it changed for ledger 41](replaced-tests-promises.md).
- [two-drills-at-once](two-drills-at-once.md): CI plays two full-size drills side by side.
- [a-shorter-ci](a-shorter-ci.md): the drills play in turn, and the other stages run beside them. Seeds follow from the tree.
- [breaking-the-new-protocols](breaking-the-new-protocols.md): operators' mistakes and double faults on real processes, what they broke and what held.
- [earmarks-review](earmarks-review.md): a reading of earmarks and direct delivery for overlaps, and the rollback that it found.
- [breaking-earmarks](breaking-earmarks.md): faults inside loans, and beside the last release, on real processes.
- [breaking-the-keepers](breaking-the-keepers.md): aimed tests of keepers, their log and patched segments.
- [breaking-hearsay](breaking-hearsay.md): aimed tests of unchecked deeds, resting feeds and elections.

## The desk and the worldwide Accord

These entries, and the last sections of [flat-out](flat-out.md) and [admitting-orders](admitting-orders.md), describe commit `567762f6`, which [was held back](work-that-did-not-land.md#after-a16cec8c) until ledger 45.
It granted an order before its deeds counted, and answered before the stations had the answer, so its figures are not today's. It called itself ledger 43, which is not the release of that number.

- [bringing-back-the-desk](bringing-back-the-desk.md): what the ledger kept of it, dropped and rethought.
- [urgent-orders](urgent-orders.md): passed orders are acknowledged again on the ground, and the satellite is told nothing.
- [changing-orders](changing-orders.md): replacements, all-or-nothing batches and dry runs are searched for in a copy of the lane.
- [campaigns](campaigns.md): the leader orders an area's scenes, and the ledger refuses a second order.
- [bulk-work](bulk-work.md): a file of orders is checked whole, and nothing in it is guessed.
- [balance](balance.md): a balance is summed on request, from disk. Also what a desk's trial found.
- [resuming-a-watch](resuming-a-watch.md): each batch leaves the numbers of the orders that it changed, for a day.
- [a-map-to-work-on](a-map-to-work-on.md): the console's map zooms and draws.
- [small-shares](small-shares.md): a share too small for one order an hour is dealt in pieces, in rotation.
- [distance](distance.md): the nearest lenders, named witnesses, and why a far partner still holds up its lane.
- [the-worldwide-accord](the-worldwide-accord.md): a history before time 0, real power losses at ledger 42, and 36 unequal nations.
- [distances-inside-a-nation](distances-inside-a-nation.md): delays and slow flushes inside a nation, and relays that carry the links of 36.
- [a-release](a-release.md): what the package holds, and where the tour was run.
- [a-shorter-manual](a-shorter-manual.md): what went where when the manual was halved.
- [work-follows-change](work-follows-change.md): lanes rest between ticks, and floors are recounted only where a share is not whole.
- [searching-in-a-crisis](searching-in-a-crisis.md): a sighting is screened by its own blocks, and a surge guesses at the next passes.
- [races-and-plans](races-and-plans.md): fewer second trips among hungry nations, fewer commits for a loan, and a quicker plan.
- [lending-after-the-desk](lending-after-the-desk.md): each of those changes measured again without earmarks. Rings and the surge stay, and six go.
- [counted-floors](counted-floors.md): borrowers counted their lenders' floors. That did not come back.
- [a-quicker-return](a-quicker-return.md): busy keys get tables, and one replica fetching for its siblings is left out.
- [timing-every-feature](timing-every-feature.md): batches of places, and the forecast after a plan, were the worst.
- [figures-at-ledger-43](figures-at-ledger-43.md): that commit's runs, beside those of `164d889`.
- [promises-at-ledger-43](promises-at-ledger-43.md): the outside check's verdicts with the desk's features.
- [breaking-urgent-orders](breaking-urgent-orders.md), [breaking-campaigns](breaking-campaigns.md) and [breaking-ledger-43](breaking-ledger-43.md): the features under faults, races, restores and upgrades.
- [replaced-tests-desk](replaced-tests-desk.md) and [replaced-tests-excuses](replaced-tests-excuses.md): the tests and checks that changed with all this.
- [breaking-the-desk](breaking-the-desk.md): the features beside the gate, write ids, new lives and an upgrade from ledger 44. Two faults, and what held.
- [breaking-the-last-changes](breaking-the-last-changes.md): flushes, light batches, recoveries in a row and settings that are set aside. One fault, and what held.
- [the-last-check-of-ledger-45](the-last-check-of-ledger-45.md): what earlier releases stored, a rename that broke the console, and the checks that were not repeated.
- [breaking-the-stream](breaking-the-stream.md): streamed rounds, dead stations and an order's timing, under faults on real processes. Two faults, and what held.
- [the-desk-behind-the-gate](the-desk-behind-the-gate.md): the desk's routes wait for the stations and take write ids, and a balance goes by the book.

## Bugs

[The list of known bugs](bugs/README.md) has all since `a16cec8c`, and [what their fixes cost](what-the-fixes-cost.md) is measured.
[The index of bugs](bugs/index.md) has a line for each file, with the earlier ones. [The known issues](../docs/known-issues.md) list those that are open.
- [work-that-did-not-land](work-that-did-not-land.md): where the mending began, and leads that have not been tried.
- [countersigning](countersigning.md): a deed counts once its witnesses have signed it, and then for good.
