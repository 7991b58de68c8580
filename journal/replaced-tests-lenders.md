# Tests that changed with the fixes of bugs 512, 793, 858, 941 and 970
A second model, which wrote none of these changes, read each test as it was and is.

| test or check | change | verdict |
|---|---|---|
| The drills, trials, `bench`, `bench/month`, `TestFailover`, `pagesAgree` and `expectKept` | They wrap their lists in `client.EvenIfIncomplete`. | **The same,** by reading alone. It drops only `ErrIncomplete`, which is new and follows the last item, so they see the items and errors that they saw. As before, none of them would notice a sound nation that marks its list. |
| The script of bug 872 | It runs Prometheus, where it worked out one expression by itself. | **Stricter.** It also forbids `BorealReplicaDown`, demands `BorealTooFewStations`, and looks again after a restart. It exits 1 with ledger 43, and 0 now. |
| The script of bug 785 | It sends its order, and no longer waits for a grant. | **As strict.** No grant can be had with two of four stations dead, and the order only has to make the copy lag. It demands the same alerts. It exits 1 with the rules of `a16cec8c`, and 0 now. |
| `TestTheRosterPageChangesAStation` | It chooses replica 0 before it presses Change, since the form now starts with no choice. | **As strict.** That was the old default, so the request and every check are the same. |
| `TestALendersUnclearedHourIsNotCalledALackOfTime` | It is no longer expected to fail. It forbade `no_time`, and now demands a final `lender_blocked`. | **Stricter.** It fails with the fix undone. |
| `TestASilentSatelliteGivesNoRoomTowardsTheFloor` | It is no longer expected to fail. Its contacts are 400 s apart and not 600, there are three more, and it has three more checks. | **Stricter.** The old checks stand, and with the fix undone it still fails at the one that showed the bug. |
