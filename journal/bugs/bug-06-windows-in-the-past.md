# Bug 6: after all replicas restarted, orders got windows in the past

## How it showed
With every clock right, the first orders after an outage were accepted for windows that had opened hours before. If a round trip
between replicas took over 250 ms, all orders were.

## Cause
A batch had the time 0 until siblings' clocks had been read, and the ledger then decided it by the time at which it had stopped.
Readings that took over 250 ms were thrown away.

## Fix
A replica proposes nothing until it knows the time, and is not ready until then. The ledger grants and gives nothing in a batch without
a time. A reading may take 10 s. It counts as the span between question and answer, whose early end goes into the time and whose late end into the doubt.

## Tests
`TestNoWindowIsGrantedByATimeThatIsHoursOld`, `TestSlowReadingsCountWithMoreDoubt`, `TestANationThatRestartsOnSlowLinksGrantsNoWindowInThePast`,
and with real processes `TestTheFirstOrdersAfterAnOutageGetWindowsThatAreStillToCome`.

## Cost
After a start, a command waits up to 2 s for the time, and then gets 503. If all the machines have restarted and a sibling is
unheard, the others wait a second for it.

## Review
The slow-links test is stricter than its reproduction, since it now demands an answer. The outage test waits for the same 9,000 s by the mission
clock. The dropped reproductions asked the same of a batch without a time, and of a restart of all replicas.
A nation that is really late, and has neither partners nor an administrator to confirm it, still grants windows that have passed; they end `missed`.
