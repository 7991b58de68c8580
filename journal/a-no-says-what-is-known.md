# A no says only what is known

## The problem
On real processes, a partner that was paused for 4 s gave a final `no_time` for a window 30 hours off. A nation's only station, dead for 6 s, gave a final
`no_pass`, even with `if_short: queue`. The node waited for a while and then called its ignorance a fact. Longer waits had only moved the wrong answer (bugs 197 and 257).

## The decision
One function refuses (`ledger/refuse.go`). It places the order again with a set of *hopes*: stations answer, unpublished hours have a contact, commits are fast,
witnesses testify, the key turns up. If that fails too, the refusal is final. Otherwise it drops each hope that the gain doesn't need, and names those behind the rest.
Only the controller knows of lenders, so it brings their names.

| question | options | chosen, and why |
|---|---|---|
| Whom to name | All who are silent, or only those who matter | Those who matter. Timetables reach 48 hours and orders 72, so every open-ended order would have named every nation. It costs up to seven more searches, and only for a retryable refusal |
| Hope gives no window, only a wider range to borrow in | Final, or retryable | Retryable, since nobody was asked for those seconds. An order beyond the satellite's whole budget is final |
| Hope fails for another reason | The first reason, or the hoped one | The hoped one. `no_pass` is not known while a timetable is missing, but `behind_lane` is |
| Where `retryable` lives | In the reason, or in the record | The record. `uncleared` is final once too many witnesses name a thief's deed, and the last release's refusals stay final |
| A higher attempt | Change the record, or make a new order | A new serial, so no serial's ending ever changes. The old refusal keeps only its line in the audit trail, so lists have one order an id |
| A briefly silent own station | Count it as reachable, or as a last resort | A last resort, for 5 minutes and for contacts 2 hours off. Counted everywhere, it would have put off sealing past a live station's cutoff |

A first version searched hopefully even after the real search had used up its effort. That doubled a costly order's work, and `TestATickTriesOnlyAFewCostlyOrdersAndStillGoesRoundTheQueue` failed.
Such an order is `search_incomplete` whatever is hoped, so the second search is skipped.

On real processes, at real speed and 80 ms (`trials/silences_test.go`):

| fault | was | is |
|---|---|---|
| A partner is paused for 4 s | Final `no_time`, after 4.0 s | `partner_unreachable` after 1.4 to 1.8 s. The next attempt and a queued twin are granted |
| The round trip steps to 3 s | Final `no_time` | `partner_unreachable` as soon, and a later attempt is granted 9 s after the step. In 3 runs of 20 the first attempt waited, and was granted after 6 to 8 s |
| The only station is down for 6 s | Final `no_pass`, even with `queue` | An order for 30 hours off is granted. One for the next pass is `station_unreachable` or queued, in milliseconds |

## Bug 256: the search
- **Beyond the timetables, a grant was held to no contact's room.** Planning to the horizon would not end that, since a charter's may be 30 days. Counting on the last known contact
  would put a whole day's orders on one pass, and let a partner's tiny last contact refuse them all. So the longest known contact stands in, once an hour. That is a forecast, where before there was no bound at all.
- **Nothing was borrowed between a contact and an unprovable gift.** The search now keeps the starts for which a loan is of no use, and borrows for all others.
  Those are the free windows that failed, and all that follow a contact with no room for a command and the smallest deed.

## The brute-force twin
`search_twin_test.go` clutters ledgers with orders, gifts and long chains of deeds, on uplinks of 24 to 400 bit/s, and tries every second of a range by itself.
It checks seconds and energy in its own way, and shares the rule for one window's room on the uplink. On 400 ledgers and 24,000 requests the search missed no window and no place to borrow. 5,550 of them passed over free quota.
Its first ledgers were too sparse, and it missed both bugs that were planted in the search. With a run that is given in pieces, and ranges that end just after a contact, its 60 ledgers catch all four:
no second pass (on 11 ledgers), a second too many after a full contact (2) or a stride (5), and borrowing for free windows (32).

Its second half compares each refusal during a silence with the same ledger's word afterwards. That found a wrong guess at seed 7: only stations with a contact *before* the window were hoped for.
But a contact just after it takes later orders off the window's last contact, and so makes room there.
