# Bugs 1061 and 1122: the ledger turns down the leader's refusal, again and again

**Found by** the simulator. 1061 is seed 6113680, one of 20,000 new ones. A model that traced it then counted the orders that were turned down eight times in 400 seeds, and found 1122.

**How they showed.** An order for a place was answered `search_incomplete` after half a second. With a change of leader every few hundred milliseconds, that took over 10 s, which broke `cut_off_keeps_granting`.

**Cause.** The leader's search asks of each sighting whether anyone is missing, and the ledger asks it of all together. If the leader says yes and the ledger no, the ledger takes it that news has come, and has the order planned again. They disagreed for good in two cases.

| bug | the leader | the ledger |
|---|---|---|
| 1061 | On one sighting's satellite the nation is revoked, and it is cut off, so that may have been lifted. | It asked that only of the sighting nearest to a grant, here one on a retired satellite. By itself it would have refused for good. |
| 1122 | One sighting hangs on a station, a timetable or a revocation. | It names nobody for an order that is to be queued for quota. |

**Fix.** A refusal may be tried again if a revocation on any of the order's satellites may have been lifted. And an order that goes into the queue is not planned again, since that answer is not final.

**Tests.** `TestNoRefusalForAPlaceIsFinalIfOneSightingsRevocationMayHaveBeenLifted`, `TestSeedsThatShowedBugs/1061` and `TestAnOrderThatLacksQuotaIsQueuedAtTheLeadersFirstWord` each fail without their fix.
