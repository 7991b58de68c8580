# Loose ends at the doors

| lead | how it was checked | what was done, and what was not |
|---|---|---|
| The browsers' certificate expires | Verified two years on, it had expired | It has no end now, as the replica's has none. Renewing it would change the fingerprint that a person has compared |
| A spool can lose a new file's name | Under `strace`, a spool that opened an empty newest file confirmed a record with no sync of the folder | `Open` syncs every folder above its files, since a kill can also come after a `mkdir`. No real loss of power was tried |
| STAPI hides the telling error | With two stations of three killed, its lists, searches and look-ups named them, at once and later | Nothing. It has one replica, and makes one attempt |
| The console does | A silence after a 503 replaced what the replica had said, and a proxy's status was dropped | Both are kept, in the one function that calls the API. The Go client's streams had the same fault |
| Requests outlive their callers | Only the lists of orders checked. Deeds, passes, campaigns, the audit trail and the balance went on for up to 250,000 records | The archive's reader unwinds a reading whose caller has gone. A check in each loop would be forgotten in the next, and a scan that just stopped would pass for whole. A deadline alone doesn't end it, or a slow machine could never finish a page |
| A follower answers 429 to a repeat | Reproduced in virtual time, with the follower 140 ms behind | It catches up before it turns an order away, which costs a round trip to the leader and no commit |
| A catalogue of 33 MB is too large | With real processes | The command reads 256 MiB, and of over 16 it sends only the fleet's entries. A larger limit at the replica would take it seconds and many times the file in memory, and 33 MB is 11 minutes at 384 kbit/s |
| Other spellings of orbit files | 114 variants of a CSV and a JSON file were loaded. None was misread, and the refusals name a field or a line | Headings may have spaces, and a missing column is named. Dates that begin with a day or a month stay refused, since they are ambiguous |

## An order on seconds that its nation didn't hold
The drill reads orders, and then deeds. An order can end in between, and its loan go back. Our auditor allows for that, and an outside one need not.
The drill now reads again each open order of an hour that has a newer deed, and takes the later reading only if the order has ended without running. Stand-in nations show the race without that step.

A test in virtual time aims at the case itself: 40 orders for a place, `in_turn` and queued, with a cut at every step of a loan, and half of them cancelled in it. Every open order's seconds are its nation's, in every nation's book.
Its clock stands still, so no loan goes back in it. The one drill that showed the fault was not replayed, so the race is the likely cause, and not a proven one.
