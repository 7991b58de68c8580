# Handshakes at a return

**The problem.** While a nation is cut off, every connection to it and from it keeps dialling. When the cut ends they all succeed within a round trip, and
several hundred TLS handshakes run ahead of live orders. A return should bring partners' orders in 3 s and the first loan in 2, with a local p99 under 25 ms.

## What we changed
- **A connection that is made again waits a random part of a spread** before its handshake: 30 ms for each replica of the Accord, and 1.5 s at most. The wait comes
  after the connect, since a wait before it would be over long before a hung dial ends. A partner has three replicas and any will do, so the first is reached in a quarter
  of the spread, on average. First connections, and those within a nation, don't wait.
- **A backlog is spread over 1.6 s, not 2.5.** With 2.5 s and the connections, 3 s could not be met.
- **The bound on claims being taken in** was half of the threads at the start, so four of the two that a calm replica has. It now goes by the threads of the moment.
- The report has `local_during_catch_up` and `first_loan_s`. The older p99 includes orders that wait for a lender, and so could not show any of this.

## Measured
A nation came back at the height of a crisis, after 40 minutes, on five 8-core machines. This was before the second change, and before deeds left Raft.

| | | | | | |
|---|---|---|---|---|---|
| catch-up before, s | 1.54 | 1.27 | 1.24 | 1.33 | 1.25 |
| after | 1.68 | 1.47 | 1.66 | 1.63 | 1.58 |
| first loan, s | 0.93 | 0.66 | 1.03 | 0.75 | 0.67 |
| local p99 meanwhile, ms | 253 | 64 | 431 | 66 | 33 |

**The p99 misses there.** Those machines have no core to spare, and the return wants most of one for a second and a half. In a profile, handshakes were a third of that,
and the rest was the backlog. The older drill doesn't report this figure, so the table doesn't show what the spread bought.

Two runs of `return` went side by side on 32 cores, one with neither of the first two changes. The host withheld a third of the processor time, so their waits
mean nothing. They caught up in 3.4 s with the changes, and 4.1 s without.

## Weighed, and left
- **One dial at a time to each nation.** One dead machine would hold up the dials to the others.
- **Spare connections last.** It would halve the first second's handshakes, but a dial that is about to time out must not count as the first. That seemed too many rules for a sixth of the work.
- **A cheaper key exchange.** Go's default also resists a quantum computer, and we kept that.
