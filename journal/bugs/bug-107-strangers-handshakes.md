# Bug 107: nothing bounds the processor time of strangers' handshakes

Handshakes now take one processor at most, at each port. We know of no way to a lower bound at the API.

## How it showed
The review of [bug 50](bug-50-strangers-stop-a-replica.md) noted it. One caller with no key has every handshake answered, as fast as it can ask.

## Cause
TLS 1.3 has the server exchange keys and sign before the client shows who it is. The lobby bounds strangers' connections and memory, at replicas, stations and
satellites alike, but not their work.

## Fix
A member's first message bears a ticket, which only it and the server can work out from their keys in the charter (`wire/ticket.go`). Callers without one
share 20 handshakes a second, after a first 100. A ticket only opens the way to the handshake, so nothing else rests on it.

A ticket can be overheard, and a limit on those would let the eavesdropper shut the member out. Browsers and curl have none.

So at every port, a flood of handshakes **takes turns on one processor** (`socket/turns.go`). None is refused.
- A lobby runs as many at full speed as it has places, and as many again every ten minutes. So a desk's burst of thousands of connections is not slowed.
- The turn goes round the addresses that wait. A flood from one address delays another by one turn for each step of its handshake.
- A handshake gives up its turn at each read and write. So a caller that stalls holds nobody up, and a second hello or a large certificate is paid for like the first.

**Why no lower.** Until a handshake is over, a desk and a stranger differ only by address. A stranger may share the desk's, or have thousands. It can then keep the lobby's 8,000 or so places full,
and a desk gets in only if the line is served within the 5 s that a handshake has. That takes over 1,600 handshakes a second, which is much of a processor.
With a limit of 50 a second, as the expected failure asks, a few hundred connections would shut out every new desk. A desk that needs more than this needs a firewall that knows its address.

## Tests
`TestAStrangerGetsOnlySoManyHandshakes` fails without the fix, and `TestMembersGetInWhenStrangersHaveUsedUpTheirHandshakes` shows that members are not held to it.
`TestAFloodOfHandshakesTakesOneProcessor` and `TestAFloodOfHandshakesWithATicketTakesOneProcessor` fail without the turns, and `socket/turns_test.go` has their rules.
`TestACallerWithNoTokenGetsOnlySoManyHandshakes` is still expected to fail.

## Cost
One more key exchange for each peer that a process dials or is first called by. The caller's number in the charter now crosses the wire in the clear.

One run of five seconds each, on a very busy machine, with a flood of 4,000 connections from one address:

| a new connection and its first answer | without turns | with turns |
|---|---|---|
| from another address | 3.0 s | 0.03 s |
| from the flood's address | 3.0 s | 6.5 s |

So a desk behind the same address as a flood is worse off, and its new connections may time out. Those that it has open are not touched. Accepting a connection and answering a
stranger's one request still cost time outside the turns. What is open costs time, and no right answer.

## Review
Of the tickets; the turns came later.
Read, and nothing broke. Every process dials through `Endpoint.Dial`, and no limit applies to a ticket, so restarts of many at once are not slowed. A ticket rests on the two processes' keys alone,
which no mandate changes, and shows only a keyed hash of their secret. A program from before tickets counts as a stranger, and so may be kept waiting during a flood.

The turns were reviewed later, and held. A real replica on three cores was flooded with hellos over 4,000 connections, after its free handshakes were gone. It answered 2,400 a second on 1.06 cores.
A new connection had its first answer in 30 ms at most from another address, and in 3.6 s from the flood's. Both tests of a flood fail without the turns. A flood from many addresses, or with tickets, was not run.
