# Bug 50: callers with no key or token could stop a replica

## How it showed
512 connections with no token, each sending 19 KB of empty headers, took 230 MiB, and a replica takes 32 times as many. Idle connections, kept alive
by `/healthz`, could hold all of the API's. 4,096 silent ones on the other port kept a sibling from connecting at all.

## Cause
Both listeners counted a connection against their limit before knowing whose it was, and stopped accepting when full. And `net/http` bounds a header's
bytes, but needs some twenty-five times as many to hold one that is all short lines.

## Fix
Every server listens through `socket.Lobby`. A connection is a stranger's until its handshake has shown a key of the charter, or its request a live token.
Strangers share 160 MiB, at 16 KiB each and a byte for each that they send. When that or the limit on connections runs out, the newcomer is let in,
and the oldest stranger of the address that has the most is closed. We set no limit for each address, since a desk's honest burst is thousands of connections from one.

At the API a stranger gets one request, with at most 100 lines of header.

Strangers can still use processor time, by handshakes above all, and bandwidth. One with thousands of addresses, or with a desk's own, can push
out connections of a burst before they have shown their token. The client then dials again.

## Tests
`TestCallersWithoutATokenCannotFillAReplicasMemory`, `TestOnlyATokenKeepsAConnectionOpen` and `TestSilentConnectionsDoNotShutOutASibling` fail without the fix.
The last used to rest on a race, and now holds its strangers for good. `TestAFloodPushesOutOnlyItself`, `TestOnlyStrangersBytesAreBounded` and
`TestALobbyFullOfMembersWaitsForOneToLeave` cover the lobby.

## Cost
Health probes and the console's files take a new connection each, unless theirs has shown a token. Failed TLS handshakes at the API are no longer logged.

## Review
The 160 MiB are what strangers are charged, and less than they take. Five bytes make TLS set aside 16 KiB for a record, which nobody paid for:
8,000 strangers took 364 MiB of live memory at the API, and the lobby had room for more. They now pay for that buffer
(`TestAStrangerPaysForTheBufferThatItIsReadInto`), and five kinds of flood then took 200 to 260 MiB.

No test failed if a connection was never admitted, at either port, since gRPC simply dials again. `TestSilentConnectionsDoNotShutOutASibling` now checks that
the first connection stays up, and `TestAConnectionThatHasShownATokenMakesWayForNobody` does so at the API.

The reshaped reproductions are as strict: the silent connections never time out, and a connection may take 128 KiB where it had 200. The first form of the silent one passes too.
`socket_test.go` changed only a call. Scrapes of `/metrics` work, on a new connection each. Nothing bounds the processor time of handshakes.
