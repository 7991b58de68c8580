# The desk behind the gate

**The problem.** `567762f6` wrote its routes before three rules existed: no answer leaves before a quorum of the nation's stations has what it rests on, a write takes effect once, and a list says when it may be incomplete.
Its code merged with few conflicts, and broke all three. A review had named two cases, the export and the bulk cancellation. A test that walks every route found the rest.

## The gate
Only `serve` put a handler behind the gate. These were mounted in other ways:

| route | what it could do | now |
|---|---|---|
| `GET /v1/export` | show orders that the stations lack | each page goes through `server.run` |
| `POST /v1/campaigns`, and its STAPI twin | confirm a campaign that a loss of the disks would undo | `server.run` |
| `POST /v1/dry-runs`, `/v1/order-files`, `/v1/campaigns/preview` | answer from an unconfirmed ledger | they wait as reads do |
| a resumed `GET /v1/watch` | replay unconfirmed changes | `Node.Watch` holds the snapshot, and nothing is sent before it returns |

| option | verdict |
|---|---|
| A call of `Confirm` in each handler | Not built. That is how they came to be missed, and it leaves out the write id and the check against the current fleet |
| Hold in `admit`, around every handler | Not built. The answer would have to be buffered, which streams and the hot path can't afford |
| **`serveLarge`, a twin of `serve` that decodes once, and a test of every pattern** | Built. Both call `server.run` |

`TestEveryRouteWaitsForTheStationsOrIsListed` takes its routes from the mux, since the OpenAPI document lacks STAPI's. Each gets a nation of its own, in virtual time, with one of two stations stopped and a change committed.
It must get 503, and something better once the station is back, so that a 503 for another reason doesn't pass. With the holds taken out, seven routes fail it.

**A wrong guess.** The first test of an export's second page passed without the hold. With a station stopped that page is marked as incomplete, which breaks the connection too. The test now runs in a new life, where every page is marked.

## A watch's ids
An id was a revision of the ledger. A new life starts from other disks and counts the same revisions again, so an old id could resume at a wrong place and miss changes unnoticed. An id now begins with the life's mandate, and any other life answers 410.
A halted ledger resumes nothing and gives no ids, since newer disks of the same life may replace it.

A disk that has gone back in time, but lacks nothing that the stations' copy has, doesn't halt. It could give a revision to two batches, so an id [names its batch's nonce too](breaking-the-desk.md#a-watchs-id-after-a-rollback).

## Write ids
- **Cancelling in bulk.** With no id, a late copy cancelled an order that had been sent after the first copy found none. With the write's plain id, the ledger took the second cancellation for a copy of the first.
  So `DoAll` marks every command as not the last, and `once` ends the write. The ledger doesn't keep a thousand results: a copy shows each order as it stands, and `already_done` for one that is still open.
  Every result must be final, so a halt fails the whole request. Missing orders share one question to the stations, where each would have asked its own.
- **Campaigns** have an id of their own, but a refusal is not saved under it. One that was refused as too long could start a minute later, by a late copy. So they take a write id too.
  The ledger returns no campaign for a copy that it skips, and the handler then reads it.
- **The command** gives each batch of `order cancel` an id that follows from one `--write-id`. With a filter a repeat finds other orders, so it offers no id.

## Incomplete lists
Campaigns and the balance carry `incomplete`, and an export the header `Boreal-Incomplete`. A trailer could speak for later pages too, but browsers can't read one. So a doubt that begins in the middle breaks the connection.
`order cancel --label` would have failed for as long as a new life may lack orders. It now cancels what there is, and says so.

## The balance
It summed every deed. A gift was then a debt, a returned loan was two loans, and a nation that lent a loan on was both borrower and lender. `escrow.Book` counts none of these so.
It now puts each slot's deeds into a fresh book, and asks `Position`, `Owed` and `Owned`. Gifts have a field of their own. This replaces two choices in [balance](balance.md).

A share was the average hour's, which a small share is never dealt. It is now the deal itself. One run each, on one core:

| shares of | 96 hours, the default | 33 days |
|---|---|---|
| 7 nations, 240 satellites | 12 ms | 98 ms |
| 36 nations with small shares, 5,000 satellites | 1.3 s | 9.0 s |

The limit for a balance is 20 s. If the larger figures come to matter, the charter could sum whole rounds and rotations in closed form.

## Smaller things
- An order whose last change was never confirmed hid its window, and showed the window's end as `closes_lane_until`.
- The client took a preview and a file's check for writes. After one replica's 503, another's "invalid" became "may have taken effect".
