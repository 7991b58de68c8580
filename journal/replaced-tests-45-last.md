# Tests that were replaced for ledger 45, since `09306524`

[The earlier ones](replaced-tests-45.md) have a page of their own.

## The final list's excuses are gone

[They were wider than their cause.](replaced-tests-45.md#weaker-than-it-need-be) The drill now fetches the facts, and the auditor guesses nothing.

| test | now |
|---|---|
| `TestOnlyAnUnansweredRequestExplainsARunThatTheListLacks` | `TestOnlyALateOrderOfAnUnansweredRequestExplainsARunThatTheListLacks`. The drill lists later serials just before it reads the logs. A run must be one of those, with the same window, and each request explains one |
| `TestOnlyAnUnansweredCancellationExplainsTwoOpenOrdersInOneWindow` | `TestNoCancellationExplainsTwoOpenOrdersInOneWindow`. The checks of overlap are as they were before `498a449f`. The drill reads such an order again: `TestTheReadingFollowsRequestsThatGotNoAnswer` |

An order that a starved nation takes in after even that list, and that runs before the logs are read, is now blamed falsely. We prefer that to an excuse.
## Bug 955

Three cases changed with its fix. [Its page](bugs/bug-955-a-backup-revives-a-lift.md#tests-that-changed) says how. Nobody but their author has checked them yet.
So it is with [bug 655](bugs/bug-655-a-new-life-lost-the-era.md)'s test, and with `keepBusy` in `offsite`. That failed 9 runs of 240 when the old site halted, as it must, just as an order was sent. It now lets that one error pass.

## The tour's restart

`bench/bugs/lib/tour.py` compared the number of orders before and after a restart, and failed once in five runs; the numbers were not kept. The tour now starts a campaign, which goes on ordering.
It now wants every id from before. That also catches a loss which a new order would have hidden.
