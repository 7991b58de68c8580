# The journal

One file for each decision: the problem, the options and their numbers, and our wrong guesses. Each tells how things stood
when it was written. [The architecture](../docs/architecture.md) says how they stand now.

## Quota and deeds
- [prior-art](prior-art.md): what we take from escrow, demarcation and fencing.
- [the-deal](the-deal.md): each satellite's seconds are dealt in short blocks, spread evenly by share.
- [deeds-by-the-hour](deeds-by-the-hour.md): a deed covers one hour of one satellite.
- [modelling-deeds](modelling-deeds.md): what a model of deeds and revocations found, and what backdating is left.
- [charter-file](charter-file.md): the charter is YAML, and its meaning is signed, not its text.

## Lending
- [lending-ahead](lending-ahead.md): ask ahead from a forecast, and let an order wait only when that can help.
- [the-reserve](the-reserve.md): what a reserve costs and buys; its 4% was later replaced by the cushion.
- [the-last-call](the-last-call.md): lenders keep a cushion until the borrower's last call.
- [pacing-asks](pacing-asks.md): each lender has one allowance of asks for all its borrowers.

## A nation's ledger and its disks
- [ledger-as-a-machine](ledger-as-a-machine.md): replicas share commands, and each works out their effects.
- [raft-on-pebble](raft-on-pebble.md): the log and the state are two stores, and only the log waits for fsync.
- [disks-that-forget](disks-that-forget.md): every start calls the roll, since an old disk looks like a good one.
- [an-old-copy-keeps-quiet](an-old-copy-keeps-quiet.md): a restored nation publishes nothing that would halt its newer disks.
- [a-stalled-replica](a-stalled-replica.md): its own pause is no sign that it is cut off; starvation still is.
- [holes-in-a-store](holes-in-a-store.md): a store can open with writes missing, so each batch is tallied.
- [room-on-disk](room-on-disk.md): Pebble reserves no room, and a partner can fill only its own.
- [a-month-of-history](a-month-of-history.md): lists over a month needed indexes by day, and a checkpoint is shown to be a snapshot.

## Partners' logs
- [following-feeds](following-feeds.md): how a follower leaves a bad source, goes round a cut and lays the blame.
- [vouching-for-a-feed](vouching-for-a-feed.md): a replica signs the time only within 3 s of a read barrier.
- [mirroring-claims](mirroring-claims.md): partners' orders go into a mirror outside Raft, packed on the wire.
- [a-damaged-mirror](a-damaged-mirror.md): a damaged mirror is replaced while the replica runs.
- [catching-up](catching-up.md): a backlog is spread out, so that live orders keep their processors.
- [claims-before-deeds](claims-before-deeds.md): after a long cut, partners' orders come first, and certificates overtake.

## Stations and satellites
- [orbits-and-passes](orbits-and-passes.md): SGP4 on a grid with curves between, checked against published vectors.
- [antenna-scheduling](antenna-scheduling.md): antennas are planned by the hour, the longest unseen satellite first.
- [how-far-segments-reach](how-far-segments-reach.md): a held order goes on board before it is acknowledged.
- [sealing-in-a-flood](sealing-in-a-flood.md): orders that can't wait are sealed in every tick, however many are granted.
- [sealing-a-plan](sealing-a-plan.md): each owner is sure of its share of a contact, and may have leftovers.
- [missed-cutoffs](missed-cutoffs.md): they were orders on quota that fell with its lender.
- [room-for-a-proof](room-for-a-proof.md): a grant counts only on its owner's share of the uplink.
- [on-board-state](on-board-state.md): a satellite saves outcomes and authority, and no waiting command.
- [satellite-boots](satellite-boots.md): an owner believes only a boot that echoes its challenge.
- [wrong-clocks-in-space](wrong-clocks-in-space.md): clocks ignore jumps, and follow witnesses.
- [vouching-for-the-time](vouching-for-the-time.md): a satellite runs an order only near a time that its owner has signed.

## The API and its clients
- [the-order-endpoint](the-order-endpoint.md): orders bypass huma, and tokens cost no round trip.
- [client-failover](client-failover.md): the client hedges on silence, not on slowness.
- [a-backlog-waits-in-the-client](a-backlog-waits-in-the-client.md): calls beyond a window wait their turn, and open no connections.
- [a-console-that-polls](a-console-that-polls.md): the console polls, so that its cost doesn't grow with the load.

## Speed and size
- [baseline](baseline.md): the first commit that kept every promise, which later ones are measured against.
- [flat-out](flat-out.md): one thread decides, and everything else is moved off it.
- [waking-less](waking-less.md): on few cores we paid mostly for waking up, so a calm replica wakes less.
- [postgres-peer](postgres-peer.md): how PostgreSQL was tuned, to be a fair peer.
- [large-accord](large-accord.md): what 32 nations and 5,000 satellites showed.
- [the-large-tail](the-large-tail.md): among 32 nations, slow orders wait for lenders and behind deeds, so loans are fewer and larger.

## Trying it out, and judging it
- [a-whole-accord-on-one-machine](a-whole-accord-on-one-machine.md): 321 processes, none left behind, on a clock that stops with them.
- [slow-links](slow-links.md): our own proxy slows and cuts links, without root.
- [separate-machines](separate-machines.md): what breaking real machines found.
- [fill-reference](fill-reference.md): the scheduler that fill is measured against, and workloads that need borrowing.
- [judging-a-drill](judging-a-drill.md): the auditor bounds each event in time, and doesn't guess.
- [simulator](simulator.md): one seed drives the real rules through many faults.
- [testing-the-tests](testing-the-tests.md): planted mistakes, and which test found each.
- [replaced-tests](replaced-tests.md): each fault test that was replaced, and its review.
- [two-drills-at-once](two-drills-at-once.md): CI plays two full-size drills side by side.
