# Bugs 1240 and 1241: two seeds of 20,000

The rules of `e99a9b08` were played on 18,000 ordinary seeds from 60000000 on, and 2,000 treacherous ones from 1000060000400 on. Two failed. Both are pinned as expected failures. Neither has been traced, and no fix was tried.

| bug | seed | what broke | lead |
|---|---|---|---|
| 1240 | 60007056 | `runs_once`: order 22 of nation 2 ran late on satellite 0 | [Bug 1124](bug-1124-an-old-freeze-hides-a-slow-clock.md) has the same symptom, about as often. This satellite's clock was set back twice, by 80 s and then by 103 s, and the order ran during the second |
| 1241 | 60007665 | `enough_happened`: of one grant with no fault in its way, none ran | The Accord has shares of 1, 1 and 100, two satellites and an uplink of 600 bit/s. Several orders reached a satellite after their windows. Either a grant counted on a contact that could not carry it, or the check overlooks a fault |

These seeds mix in the desk's features, so ledger 44 can't play them. Whether it has either fault is not known.

Since earmarks were deleted, leaders send no words, so seed 60007056 plays another run and passes. **That is no fix.** Replay it at 5fe0ea4c. The known issue is listed with 1124.

Likewise seed 60007665, since searches for places look at the sky less often. **That is no fix either.** Replay it at 5fe0ea4c too.
