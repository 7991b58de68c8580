# Bug 22: refusals and expiries gave untrue reasons

## How it showed
An order was refused `no_time`, and the same order without energy was granted. A cut-off nation's desk was told that there were no such seconds, while a partner held
them idle. A queued order expired `no_energy` hours after the energy had come. And `no_pass` was said of the 90,001st open order, and of one whose nation had been down or without its key.
While commits were slow, an order was refused for quota that no lender had been asked for.

## Cause
The search blamed seconds as soon as any hour had the budget, and never looked at the seconds of the hours that hadn't. The advice spoke of the satellite, though the
ledger knows only its own nation's quota. A queued order kept the reason of its first try. `no_pass` stood for whatever had no word.
The search for loans counted on the usual notice, and so saw a window that the ledger had ruled out.

## Fix
- `no_time` is given only if no hour that is open to the order has the seconds. For a place, a sighting that lacks only a budget goes before one that lacks seconds.
- The advice says that it is the nation that lacks the quota, that no partner within reach lent it, and that one who is cut off may have it.
- Each try of a queued order brings its reason up to date. Every range runs out of passes in the end, so `no_pass` replaces a lack of quota only once the quota is there.
- A full lane is `lane_full`. An order that was never sealed expires `no_key` if the key is lacking, and otherwise `missed`: sealing waits for no pass, so the nation
  was down. A halted nation has said `no_record` since bug 5.
- The search for loans goes by the latest batch's notice. If it still finds nothing lacking, the order is tried again, and not refused.

## Tests
`TestAnOrdersReasonIsTrue`, `TestAnOrderIsNotRefusedForQuotaThatNobodyIsAskedFor`,
`TestALaneTakesNoMoreOrdersThanItsSatelliteKeeps` and `TestARefusalForQuotaDoesNotSayThatNobodyHasIt`. The stories `expiry` and
`a_leap_is_undone` expected `no_pass` where there had been passes, and now expect `missed`.

## Cost
A refusal may look at the seconds of hours that it used to skip. A queued order is saved again when its reason changes, which is no step in its history, though watches show it.
Programs may meet the new word `lane_full`.

## Review
Read, and nothing found. The three changed expectations are right, and as exact as before: both stories had passes, and the lane was full.

A second review found that watches promise each change, and left out that of a reason. They now show it (`TestWatchesAreToldOfAQueuedOrdersNewReason`, which failed before).
