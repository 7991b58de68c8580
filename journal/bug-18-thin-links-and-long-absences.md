# Bug 18: a thin link never caught up, and a relay kept only a day

## How it showed
After a cut, a partner on a link of 0.5 Mbit/s had none of half an hour's orders or deeds a minute later, and never would. A nation that
was away for over a day, and came back through a third nation, got its partner's deeds but never its orders.

## Cause
A chunk had 3 s to arrive. gRPC shows a message only once it is whole, so one that was still crossing looked like silence. The reader hung up and asked
again, and the new copy queued behind the old one.

A relay kept a day of a partner's log of claims, and only the owner can sign the checkpoint from which a reader who is further behind starts.

## Fix
- The feed's watchdog counts the bytes of its line, and goes on waiting while they come. That grace starts at 30 s and doubles whenever it runs out.
- A relay gets no grace in its turn, or one that trickles on purpose could hold up news. It is waited for on the side, while the others are tried.
- A line that hears and has not spoken for 2.5 s makes a call. The server's ping may be stuck behind the backlog, and it would otherwise hang up.
- Relays keep a log for as long as its owner does: the horizon and four days (`chain.KeepS`).

**Still open, as bug 101:** after an absence longer than that, no relay can help. Owners would have to sign checkpoints ahead of time for
relays to pass on, which changes the protocol. We have not tried that.

## Tests
`TestABacklogCrossesAThinLink`, `TestOrdersReachAPartnerOverAThinLinkAfterACut`, `TestANationAwayForDaysGetsOrdersThroughAThirdNation` and
`TestALineThatOnlyHearsAlsoSpeaks` fail without the fix. `TestARelayThatTricklesDoesNotKeepUsFromAnother` guards against too much patience.

Two tests of refilling trim their mirrors' logs a week on instead of a day on, so that they still trim. The feed's rig wraps its listeners as a replica does,
since on a bare one gRPC has the kernel drop a connection whose window is full for 4 s.

## Cost
Six more days of log in each mirror: some 370 MiB at the reference load, going by the table in [mirroring-claims.md](mirroring-claims.md). A replica
whose stream is stuck, while its connection carries other streams, is left after 30 s instead of 0.6 s; relays are tried meanwhile as before. No format changed.
