# A second receipt says where an order's data is

## The problem
`executed` was an order's last word. The recorder was a few counters, one for each ten minutes, so a satellite could not have said whose data it had sent.
This is a port from `ff3034a`, whose choice of a second receipt we kept. Its handling of restarts we replaced.

## The options
| | a satellite keeps | a ledger writes | |
|---|---|---|---|
| Report each contact's dump: "all that was recorded up to T came down here" | a list of dumps, with confirmations of its own | one record a contact | Not built. Every view of an order needs a second lookup, and "up to T" means nothing after an old disk or a wrong clock. |
| A second receipt for each order | nothing new: the recorder is the outcomes whose data has not left | the order once more | Chosen. It reuses the numbering, repeating and confirming of receipts. A nation of wire 11 takes it for a repeat of the first. |

## What a restart does
A satellite that has lost its disk will never send the second receipt. `ff3034a` kept an index entry for each order, had the satellite report its oldest data, and wrote off what was older.
That is a write and a delete for each order, and rests on comparing times across boots. Here a boot repeats the receipt of all that it finds on its recorder. The ledger keeps one list
for each satellite, written once a report, and at a restart doubts whatever the new boot does not name. If a report is committed in parts, an order can show `unknown` for the moment between them.

That word is `unknown`, where `ff3034a` said `lost`: the data may have come down just before the disk went. For the same reason a boot never says `erased` of an earlier boot's data.

## Where it is expected
The view works that out from the timetables, so it follows a revision, and a grant stores nothing. A cache for each satellite keeps the answer to a submission off the ledger's lock.
A contact of 500 s carries 50 GB, and a busy imager records up to 150 GB an hour, so the queue matters. The first receipt says how much was ahead, and the estimate then allows for it.

## Wrong guesses
- We first dated data by its order's window. `TestAnOrderThatRanAheadOfTimeStopsNobodyElse` failed: data from a clock a year ahead filled the recorder for that year. It is now redated when the time goes back.
- We first erased only at a run or a sign-off, so an idle satellite never forgot its outcomes.

## Left as it is
- Each link has the whole downlink rate, so two stations that see a satellite at once take twice as much.
- `/v1/watch` sends news of data only if asked, since a released client may count endings.
- The nation's copy is not sent the order a third time. So a new life doesn't know what became of data that was on board.
- What the extra write costs under load was not timed by itself.
