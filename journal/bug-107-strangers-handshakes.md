# Bug 107: nothing bounds the processor time of strangers' handshakes

This is fixed at the ports between processes, and open at the API.

## How it showed
The review of [bug 50](bug-50-strangers-stop-a-replica.md) noted it. One caller with no key has every handshake answered, as fast as it can ask.

## Cause
TLS 1.3 has the server exchange keys and sign before the client shows who it is. The lobby bounds strangers' connections and memory, at replicas, stations and
satellites alike, but not their work.

## Fix
A member's first message bears a ticket, which only it and the server can work out from their keys in the charter (`wire/ticket.go`). Callers without one
share 20 handshakes a second, after a first 100. A ticket only opens the way to the handshake, so nothing else rests on it.

Accepting a connection and reading its first message still cost time. So do the handshakes of a member, or of someone who has overheard its ticket:
a limit on those would let the eavesdropper shut the member out.

Browsers and curl have no ticket, so the API has no fix. We weighed two on paper.
- **A rate for each address** shuts out the desks that share the stranger's address, and does nothing against many addresses.
- **Handshakes take turns on one processor,** fairly by address. That bounds the cost, but an honest desk's burst is thousands of connections from one address, and
  on a busy machine they would wait in line past the 5 s that a handshake has. It is the more promising, and needs measuring under load.

## Tests
`TestAStrangerGetsOnlySoManyHandshakes` fails without the fix, and `TestMembersGetInWhenStrangersHaveUsedUpTheirHandshakes` shows that members are not held to it.
`TestACallerWithNoTokenGetsOnlySoManyHandshakes` is expected to fail.

## Cost
One more key exchange for each peer that a process dials or is first called by. The caller's number in the charter now crosses the wire in the clear.
What is open costs time, and no right answer.

## Review
Read, and nothing broke. Every process dials through `Endpoint.Dial`, and no limit applies to a ticket, so restarts of many at once are not slowed. A ticket rests on the two processes' keys alone,
which no mandate changes, and shows only a keyed hash of their secret. A program from before tickets counts as a stranger, and so may be kept waiting during a flood.
