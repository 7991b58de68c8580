# Bug 230: lying relays, one after another, can hide a partner's orders for more than 10 s

## How it showed
A reviewer of [bug 217](bug-217-a-relay-that-keeps-its-turn.md) put two liars before the honest relay, in a test of the feed. The order was still missing after 10 s. No liar was run as a process.

## Cause
Relays are tried one at a time. By the code, a liar can refuse slowly for 1.5 s, take up to 3 s to answer and 3 s more to send a chunk. With heartbeats that it has kept from a fast clock it gets 5 to 6.5 s more.
If the honest relay then misses its turn, as on a starved machine, each liar has another. The partner is `unheard` from 5 s on.

## Why it is open
No fix has been tried. Shorter turns would shut out honest relays on slow links, and enough liars would still add up.
Following all relays at once would end it, but would send a backlog several times over links that may be too thin for one copy.

## Tests
`TestTwoLyingRelaysHideNoOrderForTenSeconds` is expected to fail.
