# Bug 263: on a far and thin link, the client's copies of a read kept each other from arriving

## How it showed
A tester ran `order submit` over 64 kbit/s with a round trip of 600 ms. With one endpoint it took 8.5 s. With three it gave up after 15 s, each time.

## Cause
The read of the fleet, 40 kB, had gone to all three replicas before its first byte came. Bug 222's fix stops only new attempts, so the three answers shared the link to the end.

## Fix
While one answer to a read moves, the client ends the attempts whose answers are arriving behind it (`dropCopies`), and doubles the call's patience for each.
An attempt that is silent is left alone. Answers are read 1 kB at a time, since a long read within a chunk looked like silence.

## Tests
"a page from afar" in `TestWhatFitsAThinLinkAloneGetsThrough` fails without the dropping. The smaller reads have no test of their own.

## Cost
A dropped attempt's connection is closed, and what was already on its way still uses the link. Writes, and clients with `NoRetry`, drop nothing. A thin link with TLS was not tried.
