# Direct delivery: a loan in three crossings

## The problem
A borrowed grant took four crossings of 40 ms: the ask, the plea, the countersignatures and the answer. That was a p99 of 177 to 338 ms, against a target of 100.
[The plan](holds.md#direct-delivery) was to have witnesses answer the borrower too. It is also what an order falls back on when its [earmark](earmarks.md) fails.

| ms | |
|---|---|
| 0 | The borrower sends an *early* ask. |
| 42 | The lender commits the debit. It answers with its pending deeds in the slot, which only it has signed: they are *promised*. Its plea names the borrower. |
| 84 | The borrower has the promise and the quote. If it has lost a race, it asks again now. Each witness commits its record, and sends both parties its countersignature. |
| 126 | The borrower has a quorum, and commits the deed with the grant. The lender publishes. |

## Where the build differs from the plan
| the plan | built | why |
|---|---|---|
| The plea carries the giver's signature on each deed, for witnesses to pass on. | The plea only names the receivers. | The early answer has that signature 40 ms sooner. So the collector keeps nothing but checked countersignatures. |
| A promised deed counts as asked for until it times out. | After two round trips and 100 ms the borrower sends a *reminder*, which is a survey of that slot. | After a timeout the order would ask again, and be lent the same energy twice. A reminder gives nothing, and its answer brings the deed or says why not. |
| A giver fetches its own deed from the giver of one that waits for it. | It fetches from the receiver, once that says that the deed has arrived. | That needs no index of the deeds that are set aside. And a giver that is revoked in between still publishes, so the simulator's `books_agree` needed no new excuse. |
| Each nation goes by what its partner's release is said to be. | Nobody looks. | An old borrower sends no early ask, an old lender ignores that field, and an old witness ignores the names. |

A lender whose promise is 700 ms and two round trips old is asked only if no other could help. Without that, one that signs and never pleads would hold each order for 10 s.
A debit now moves the head of the nation's copy on, since its deed can count before any log shows it.

## Nothing waits for another slot
Deeds used to be published in the order of their numbers, so one that lacked a quorum held up all others for 5 s, and then stopped its satellite's loans.
No borrower of this release or the last relies on that order. Now both go by the slot. The price: witnesses that are heard but refuse everything strand the first 5 s of loans in each slot, and not on each satellite.

## The pace of asks
Each lender had a burst of eight, and then a gap of 50 to 150 ms. One bucket for all lenders, with the same total, was expected to end the second waits of `plans`. **By itself it gained nothing there:**
in `bench/lending`, seed 11, the p99 was 258 ms with either. A tick plans 32 orders and then sends, so one desk's batch makes many asks.

## What it gains
`boreal drill exact --seed 9450 --ends 1800`, in turn, on a host where 3 to 14 threads were waiting for a core. Other changes lie between the two commits. Borrowed grants, as p50 / p99 in ms:

| | | | |
|---|---|---|---|
| `2740c738` | 216 / 307 | 246 / 450 | 237 / 431 |
| `1fffd043`, with direct delivery | 142 / 201 | 160 / 245 | 170 / 294 |

In `bench/lending`, which has no queue for a processor, the p99 of borrowed grants on `exact` and `crisis-many` is 126 ms.
It costs five more calls and up to five more verifications for each plea that an order waits for. Guesses and returns are not delivered.

## Beside the last release
`TestALoanIsMadeOnceWhoeverIsAReleaseBehind` has each party ignore the new fields. Once, at `db1dbb17`, the upgrade in turn of `TestTheNextRelease` was also run from the real program of ledger 41 to this one.
Every promise held, and the first and last nations to upgrade each gave deeds while alone on their release. With four nations, that run hardly tried earmarks across releases.

## Naming the holder
A deed that an earmark bars is stalled after a second, and refusals then name the earmark's holder. At first only the lender's leader remembered who that was.
Simulator seed 37000619, at `6e6fd856`, then had a refusal blame witnesses that were well, just after a borrower had come back from a crash. By the code, any follower's or new leader's answer did that.
The holder is now saved with the stall.
