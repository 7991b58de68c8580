# Bug 504: a new life lost the policy, and then deleted orders

A model that tested recovery found it. A nation raised its retention from a day to a year, lost its disks, and began a new life from an older backup. It had the backup's policy, and deleted ten orders within five days. From the copy alone it had the default policy.

## Cause
The copy had no policy, and nothing made anyone ask what a new life does about each kind of state.

## Fix
- The policy goes into the copy when it changes, and every day (`ledger/settings.go`). The migration to ledger 43 sends the one in force.
- The latest counts, by life and then by the ledger's version. Its revision would not do: a founded ledger begins again at 1. Nor would the version alone, which begins with an era that a founded ledger has lost.
- A halted ledger deletes nothing. Nor does a new life while a keeper is unread, which the leader says in each tick.

We did not stop a new life from lending while a keeper is unread. One dead partner would then stop its loans for a month.

## Cost
A few small records a day. With a keeper that never returns, deletion waits for the horizon and the retention, so the ledger can be twice its usual size.

## Left
A change from the last second before the loss is lost with that second's orders (bug 502).

## Tests
`TestANewLifeHasEverySetting` and `TestNoOrderIsForgottenWhileAKeeperMayHoldALongerRetention`.
`TestANewLifeAccountsForEveryKindOfState` finds every key prefix and every field of `Totals`, and fails for one whose fate is not stated. It does not check that each stated fate is true.
