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

A longer absence was [bug 101](bug-101-away-for-over-a-week.md).

## Tests
`TestABacklogCrossesAThinLink`, `TestOrdersReachAPartnerOverAThinLinkAfterACut`, `TestANationAwayForDaysGetsOrdersThroughAThirdNation` and
`TestALineThatOnlyHearsAlsoSpeaks` fail without the fix. `TestARelayThatTricklesDoesNotKeepUsFromAnother` guards against too much patience.

Two tests of refilling trim their mirrors' logs a week on instead of a day on, so that they still trim. The feed's rig wraps its listeners as a replica does,
since on a bare one gRPC has the kernel drop a connection whose window is full for 4 s.

## Cost
Six more days of log in each mirror: some 370 MiB at the reference load, going by the table in [mirroring-claims.md](../mirroring-claims.md). A replica
whose reads hang, while its connection carries other streams, is left after 3 s instead of 0.6 s; relays are tried meanwhile as before. No format changed.

## Review
The fix broke the 10 s promise in one case. A replica whose reads of its ledger hang still relays a third nation's claims from its mirror, so its line stays busy.
A reader with no other way to that nation then waited the 30 s for its orders, where it had turned to a sibling in 0.6 s. Only the sender can tell this from a thin link,
so it now ends a stream when a read of its own store takes 3 s (`TestAReplicaWhoseLedgerHangsIsLeftThoughItStillRelays`). A paused replica's line
is silent, so it gets no grace. An owner that trickles on purpose holds back only its own news, and a relay that does is followed on the side.

The changed tests are as strict as before. The two of refilling trim at the same edge of the new retention. The rig's listeners are now the kind that a replica uses,
and its bare ones had a timeout that no replica has. The absence is 167 hours instead of 26, and fails if relays keep a day.
