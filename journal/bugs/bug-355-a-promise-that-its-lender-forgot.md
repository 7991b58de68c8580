# Bug 355: the auditor blamed an order whose lender had forgotten its promise

## How it showed
Simulator seed 37102898, at `a0d4f022`, broke `within_quota`.

| wall s | |
|---|---|
| 73.655 | Nation 1 debits 47 s for nation 3, and promises the deed. |
| 73.727 | Nation 1 is restored from a backup, and cut off. Nobody has countersigned. |
| 73.841 | Nation 3 grants on the promise. The order later expires as `loan_unconfirmed`, and is never sent up. |

That is as designed. The auditor lets such an order rest on a deed that stayed pending, but it learns of pending deeds only from their giver's last list. This giver had forgotten the deed.
Had the backup kept it, the order would have been blamed too, since the replay leaves out a restored nation's pending deeds.

## Options
| | |
|---|---|
| Excuse every order that awaits a restored lender | It could then claim anybody's seconds unseen. |
| Put the deed into the replay | It may be the rival of one that counts. |
| **Record the deed, and let only the orders that await it count on it** | Chosen. The simulator lists a nation's deeds just before it restores that nation. |

A drill can't read a ledger at the moment of its loss. There the order may count on what that lender held of that hour, and only if the lender's disk is older than the grant.

## Tests
`TestAnOrderMayRestOnAPromiseThatItsLenderLost` has three innocent records and seven guilty ones. The seed passes at `a0d4f022` with this change alone. It takes another course at later commits.
