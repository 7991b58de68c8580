# Bug 244: after a pause or an outage, orders were refused for stations that had come back meanwhile

## How it showed
Reviewers left two leads, in [bug 210](bug-210-a-clock-that-gains-during-an-order.md) and [bug 213](bug-213-a-station-with-nothing-to-fly.md). A developer followed them with real processes.
A nation lost its stations, and its only replica was then paused or killed. A partner's station came back, and 6 s later the replica did. All 8 orders that were waiting were refused `no_pass`, in both cases.

## Cause
What the ledger knew of stations had no age. A lost station stayed lost, and a last contact stayed the last, until a leader said otherwise. Desks' orders can come before its first tick,
and it needs some round trips to hear a station. Only stations that had just fallen silent were [in doubt](bug-145-a-station-that-is-silent-for-a-moment.md).

## Fix
That news now holds for 2.5 s without a leader, rounded up to a mission second. Each batch says how long that is (`fresh_s`).
After a longer gap the ledger itself puts in doubt every station that was lost or had named a last contact (`doubtOldNews`), so it no longer matters whose batch comes first.
A new leader ends the doubt once it has called the stations. One that has stood still gives them as long as a station that has just fallen silent, and for 3 s believes no last contact, since old heartbeats wait in its sockets.

## Tests
`TestAStationThatCameBackWhileTheNationWasAwayCausesNoRefusal` has the real processes. `TestNoOrderIsRefusedOnOldNewsOfAStation` holds the ledger's part, and `TestALeaderThatHasStoodStillTrustsNoOldNewsOfStations` the leader's.
Each fails without the fix. Old last contacts were shown only in those two, and not with real processes.
With the fix, `chaos`, `leaders` and `kill-all` held with seed 4101.

## Cost
After such a gap, the refusals that those stations could change wait for up to 4.2 s. For up to 3 s, no grant counts on a station whose nation is down.
A batch has one more field, and the ledger's version rose.

## Review
A reviewer who did not write the fix found that both unit tests fail without their parts of it, and tried it with real processes.
- **Held:** a cut-off nation of three replicas, at speeds of 1 and 3,000. After its leader was killed, or all were paused or killed for 3.5 s, it granted an order and refused one beyond its quota within half a second.
- **Broke: a leader that keeps ticking, but is too starved to finish a call.** This had been left as a limit. The leader was stopped for 0.7, 1.4 or 2.2 s at a time, with 60 ms between, at a round trip of 200 ms.
  It refused orders as `no_pass` until 3, 7 and 10 s after a lost station was back. Left alone, it granted within a second. Bug 210's two refusals may have been of this kind.
- **Fixed:** once it has been starved for 3 s, the stations that were silent before that are in doubt, until 3 s after it ends (`uncalled`). That takes no patience, which is kept for stations that fall silent.
  All those orders then waited and were granted (`TestAStarvedLeaderTakesNoStationForLostThatItCouldNotCall`).
- **Broke: a slow link.** After an outage, a new leader that heard its own station gave a lost one only 2.4 s. At round trips of 700 and 900 ms, it refused the orders that were waiting. At 200 ms it did not.
- **Fixed:** after an outage a lost station gets 4.2 s, like any other (`TestAfterAnOutageALostStationGetsAsLongAsAnyOther`). Those orders were then granted. Both tests fail without their fixes.

Those fixes cost time. While a leader stays starved, an order that only a lost station could help is not refused, even in a real cut: its desk is told to try again. By the code, the rest of its batch waits behind it.
A second reader found nothing wrong in these two mends, by the code.
A station that falls silent only after the starving began is in doubt for as long as its nation's patience lasts, [as before](bug-145-a-station-that-is-silent-for-a-moment.md).
