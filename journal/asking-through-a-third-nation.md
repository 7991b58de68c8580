# Asks go round a cut link

## The problem
When only the link between two nations was cut, their logs went through a third nation, but their asks did not. Each saw the other's
free quota, and refused orders as `cut_off`. `boreal simulate random --seed 9` filled 73%, and 99% with its one cut link left out.

## What we chose
The Broker keeps two *ways* to each lender, the direct one and a detour, each with its own round trip and failures. Wants take the detour when the
lender's news comes only by a relay, or the direct way has timed out once or broken twice. Empty asks find out when the direct way is back. The
go-between is a partner that answers us directly and that the lender hasn't barred; after a failure it is the next. It makes one call for each ask, and keeps only a pace.

- **Both the ask and the answer are signed.** Unsigned, a go-between could ask in anyone's name, and so move a lender's quota about and use up
  that borrower's pace. It could also change an answer to say that the lender has nothing, or is at its floor, and the refusal's cause would be false.
  Two signatures were less code than a limit for each lie. Direct asks need none, since TLS names the caller.
- **A lender remembers each borrower's newest 32 relayed asks,** by mission time and number, and reads none that is older than those or 15 minutes
  off. A repeated ask for energy would otherwise be lent to again. Remembering only the last would have turned away an ask that was overtaken. The memory is
  each replica's own. Putting it in the ledger would stop the last few repeats, but take a commit for every ask.
- **A relayed ask that is too fast is turned away,** where a direct one is made to wait. A call that waits takes up one of those that a go-between may
  have open, and other borrowers need them.
- **Relayed news is fresh for a second from when its owner signed it,** not from when it arrived. So a nation that is cut off from everyone is
  noticed as soon as before. The price is that a lender whose clock is behind can't be asked this way.

We did not try splicing the borrower's stream through the go-between. That would have needed no second kind of call, but the go-between would hold a stream for each pair.

## Results
Fill overall, and for the worst nation, in `boreal simulate random`:

| seed | before | after | before, with the cut links left out |
|---|---|---|---|
| 9 | 73.0, 42.8 | 99.2, 98.5 | 98.8, 97.4 |
| 57 | 78.7, 78.7 | 85.1, 85.1 | 86.7, 86.7 |
| 93 | 56.3, 42.3 | 84.2, 77.0 | 84.2, 77.0 |

So most of what seeds 57 and 93 still lose has another cause. With real processes on three cores, the first 6,000 mission seconds of seed 9 filled 65.9%
before and 98.7% after, in one run each.

The price is in the waits: an order that was refused in 2 ms is now granted in two round trips. The worst p99 of seed 9 rose from 86 to 165 ms, and in the drill from 139 to 205 ms.

## What we got wrong
At first the detour began only after two failures. When a lender is heard but can't hear, each failure is a timeout, and the second lasts twice as long.
Seed 93 then had orders wait 3.4 s for a loan. Leaving after the first timeout made that 1.3 s, with the same fill.

The first version also decoded and checked a relayed ask under the ledger's lock, where a hostile one of 256 KiB would have held up orders.
