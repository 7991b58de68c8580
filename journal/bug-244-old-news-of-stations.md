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

## Limit
A leader that keeps ticking, but is too starved to finish a call, still takes a lost station for lost until it hears it. It can't tell that from a cut that goes on.
No refusal of that kind has been shown. Whether bug 210's two were of it or of this bug, their record can't say.
