# Bugs 970 to 974: small untruths at the doors

Models that tested ledger 43 left these as leads. Each was reproduced by its test, which fails without the fix. None was run on an Accord of real processes.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 970 | `AllOrders` and `AllDeeds` gave a halted nation's list as whole, so a program could take a saved order for one never sent. | `All` kept only a page's items. | It ends with `ErrIncomplete`. | `TestAListThatMayBeIncompleteSaysSoAfterItsLastItem` |
| 971 | `token create` and `policy` said "It may yet take effect" when no replica had been ready. Every write said so when none could be dialled, or all said 429. | Any error but a final problem counted as unanswered. | The call knows whether an attempt left doubt, and now says so. A repeat under a given id stays in doubt, for its first copy's sake. | `TestOnlyAWriteThatMayHaveArrivedIsCalledUnanswered` |
| 972 | `close --until 0001-01-01` closed with no end, and `open --at 0001-01-01` lifted every closure. | That is Go's zero time, which the client leaves out. | Every flag that takes a mission time refuses it. | `TestTheZeroTimeIsNotTakenForOneThatWasLeftOut` |
| 973 | A key file with a byte-order mark was "not a private key", with the advice to make a new one. | PEM must begin a line. | The mark is skipped, and UTF-16 is named. | `TestAKeyFileThatAnEditorHasSavedIsNotCalledNoKey` |
| 974 | With every station up, a request was told that most had not taken the copy in time. | `awaitSafe` took the caller's deadline for its own. | It tells them apart. Where no station is named as missing, it says only what this replica has not heard, since a follower may have lost its leader. | `TestARequestWhoseOwnTimeRanOutDoesNotBlameTheStations` |

## Cost
970 breaks a Go program that stops at any error, for as long as lists are marked. A mark that the caller had to ask for would have been missed as before.
The lab's drills and trials wrap their lists in `EvenIfIncomplete`, and so see what they saw before. `AllClaims` followed with [bug 1103](bug-1100-profiles-repeats-and-claims.md).

## Two leads that were no bugs
- The console's "No station" says that nothing is granted, and a tester saw grants. Far orders could then count on a station that had been silent only briefly, which 52179dda ended.
  The alarm and the search now read the same survey. With every station silent, a ledger refused orders from 0 to 45 hours ahead as `station_unreachable`.
- The script of bug 785 exited 2 because it waited for a grant without most stations. It now sends the order and takes the 503, and both its alerts are raised.
