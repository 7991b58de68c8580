# Bug 55: a station, a partner or a token could fill a replica's memory

The deeds that wait for their funding are another part of this bug, and are not covered here.

## How it showed
Six calls of 16 MB with a station's key took a replica to 4.5 GiB. One forged report cost the leader a GiB. Sixteen large pages of orders, 32 batches of
zeros, or a read token that asked for the quota of far hours each took hundreds of MiB. Looking for more of the kind, we found that an administrator's
requests did so too, and that the limit on a header's lines held only for a connection's first request.

## Cause
gRPC decodes a call before its handler checks the caller, and had one limit of 16 MB for all callers. Limits were on bytes, but an empty part takes two bytes
and decodes to over a hundred. Queues and gates counted messages, whatever their size. Only a partner's next claim emptied the mirror's cache.

## Fix
- **Between processes,** one table (`wire/access.go`) says which service each kind of caller may call, with how many connections, calls and bytes. Each process has that
  much to itself. A call beyond it is refused unread, and a partner's is an incident. A process runs a gRPC server for each kind of caller, since gRPC has one size limit a server.
- **Decoding.** `msg.Decode` counts a record's parts first. The codec uses it for all but siblings, and so do signed records and partners' notices.
- **A station's** waiting reports may have 4 MiB.
- **At the API,** a page ends at 10,000 items, and one of orders or deeds at 512 KiB of records. Two large bodies are decoded at a time. An administrator's changes have
  128 KiB each and a gate of 16. Every header may have 100 lines. A token keeps 4,096 connections open; further ones are answered and then closed.
- **The mirror's** readers empty its cache too, or go without it while a writer is at work.

What is left: a task token with all 8,192 orders in flight, each with the largest header and body, holds some 700 MiB by calculation. We did not measure that.

## Tests
`TestNeitherAStationsKeyNorAPartnersFillsAReplicasMemory`, `TestAStationsForgedReportCostsTheLeaderLittleMemory`, `TestAReadTokenCannotFillAReplicasMemoryWithLists`,
`TestBodiesThatAreRefusedCannotFillAReplicasMemory`, `TestATokenCannotFillAReplicasMemoryWithHeaders` and `TestReadersCannotFillMemoryByAskingAboutFarHours` fail without the fix.
`wire/access_test.go`, `TestAStationsWaitingReportsAreBoundedByTheirBytes` and `TestATokenKeepsOnlySoManyConnectionsOpen` cover each budget.

## Cost
Long lists take more pages. A desk with over 4,096 connections to one replica must dial again for the rest. An ask may have 512 KiB and 32,768 parts, which is 128 spans
for each of its 256 wants. No format or protocol has changed.

## Review
We compared the limits with the largest honest chunk and ask, by reading, and found room to spare.
The tests in `wire/endpoint_test.go` now let everyone call, which is right: they are about who is taken for whom, and `access_test.go` has the table.
`TestSilentConnectionsDoNotShutOutASibling` sets the same hour for a handshake in its new place.
