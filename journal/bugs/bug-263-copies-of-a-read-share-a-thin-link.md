# Bug 263: on a far and thin link, the client's copies of a read kept each other from arriving

## How it showed
A tester ran `order submit` over 64 kbit/s with a round trip of 600 ms. With one endpoint it took 8.5 s. With three it gave up after 15 s, each time.

## Cause
The read of the fleet, 40 kB, had gone to all three replicas before its first byte came. Bug 222's fix stops only new attempts, so the three answers shared the link to the end.

## Fix
While one answer to a read moves, the client ends the attempts whose answers are arriving behind it (`dropCopies`), and becomes more patient.
An attempt that is silent is left alone. Answers are read 1 kB at a time, since a long read within a chunk looked like silence.

## Tests
"a page from afar" in `TestWhatFitsAThinLinkAloneGetsThrough` fails without the dropping. The smaller reads have no test of their own.

## Cost
A dropped attempt's connection is closed, and what was already on its way still uses the link. Writes, and clients with `NoRetry`, drop nothing.

## Review
A reviewer ran `order submit` on real processes through proxies, with and without TLS: a shared link of 40 to 128 kbit/s, a link for each replica,
and a first answer that stalls or is reset after 10 kB. A stall or a reset was outlasted each time. A list of 5,000 orders, 1.9 MB, took 0.11 s with the small reads and without.
That writes drop nothing, and that a 5xx is tried again, was only read. Two things broke, and both are mended:
- The fix dropped a copy on a faster link for a slower one with a head start. With 24 kbit/s to a near replica and 128 to the far ones, the command gave up, where it had taken 6.7 s.
  A copy that comes over twice as fast is now left alone (`TestACopyOnAFasterLinkMayOvertake`), and it takes 6.3 s.
- With TLS at 48 kbit/s, three endpoints still failed where one took 11.2 s. The wait for each record looked like silence, so the copies were sent again.
  A read that has dropped a copy now has 3 s of patience (`TestTheWaitForARecordIsNotTakenForSilence`), and it takes 14.3 s.

Such a read takes up to 3 s to leave a replica that then stalls. On these links three endpoints still cost up to about 3 s more than one,
so with TLS at 40 kbit/s the command needs a longer `--timeout`, where one endpoint takes 12.7 s of the 15.
A second reader found nothing wrong in the review's mends, by the code.
