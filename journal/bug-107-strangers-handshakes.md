# Bug 107: nothing bounds the processor time of strangers' handshakes

This is open.

## How it showed
The review of [bug 50](bug-50-strangers-stop-a-replica.md) noted it. One caller with no key has every handshake answered, as fast as it can ask.

## Cause
TLS 1.3 has the server exchange keys and sign before the client shows who it is. The lobby bounds strangers' connections and memory, at replicas, stations and
satellites alike, but not their work.

## Fix
None yet. We weighed two on paper, and built neither.
- **A rate for each address** shuts out the desks or siblings that share the stranger's address, and does nothing against many addresses.
- **Handshakes take turns on one processor,** fairly by address. That bounds the cost, but an honest desk's burst is thousands of connections from one address, and
  on a busy machine they would wait in line past the 5 s that a handshake has. It is the more promising, and needs measuring under load.

## Tests
`TestAStrangerGetsOnlySoManyHandshakes` is expected to fail.

## Cost
It costs time, and no right answer. A firewall that admits only the charter's addresses to the ports between processes keeps most strangers away.
