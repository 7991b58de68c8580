# The large Accord

Nothing above the brief's size had been run. [scale.md](scale.md) has the results and the machines. This is how we
got there.

## Spreading a drill over machines
The large Accord needs about 90 cores, and the lab could only start processes on its own machine. We could have copied 5,600
keys about and sent each machine its faults. Instead every machine derives the same charter from one secret, runs its part, and
makes the workload's cuts by the clock. It takes no commands. The price is that only cuts and revocations can be played so.

## Two short runs
Each was `large` squeezed into 30 mission minutes, on 31 machines. That is nearly all onset, so fill is low in both.

| | granted | refused `no_pass` | missed cutoffs | `own` p99 | fill | deeds |
|---|---|---|---|---|---|---|
| first | 191,887 | 167,485 | 68 | 159 ms | 87.9% | 127,999 |
| second | 301,469 | 10,127 | 0 | 114 ms | 82.4% | 230,865 |

We expected processors to be the trouble. They weren't: the busiest replica used 1.6 cores. Between the runs we changed three
things, and took in other changes to lending and to where deeds are checked, so the runs don't separate their effects.

**Every nation looked at the same satellites.** A quarter of routine orders found no pass. A nation can see a fifth of the fleet
in an hour, and all 32 broke ties alike, so they went round it in step. Ties are now drawn by nation, and 2% of routine orders
are refused. Fill had hidden this, since the reference has the same contacts. It even fell when we fixed it.

**Deeds outgrew a share of the uplink.** Some segments filled their 32nd of a contact to the last byte, while nearly all others
were almost empty. Stations would deal out leftovers, but no owner dared to exceed its share, since a segment goes up whole or
not at all. An owner that is short of room now books a second, larger segment too, and the station sends that if it fits.

**A leader looked at all 5,000 satellites ten times a second,** for 45 of its 272 processor seconds. It now looks at those
with news, and at the rest twice a second. That took 12.

After the second run we counted where the hot satellites' energy lay. A quarter of the first hour's was with a hungry nation
whose lane had already passed it. Such a loan now goes back at once. We did not measure that change by itself.

## A larger reserve did not help
In a crisis about a tenth of the lenders' own orders wait a round trip. We guessed that this was only because 4% of a share,
315 J, is less than an order, and that 20% would cure it. One hour, 32 nations, 1,000 satellites, on 7 or 8 busy machines:

| reserve | `own` p99 | fill: overall, hot |
|---|---|---|
| 0% | 174 ms | 97.3, 98.2 |
| 4% | 163 ms | 95.0, 94.1 |
| 10% | 168 ms | 92.2, 89.8 |
| 20% | 104 ms | 87.0, 81.9 |

Even at 20% it is still a round trip, and eight points of fill are gone. We left the default alone, and the aim is missed. At
this size a nation would do better with no reserve. What might meet the aim is larger shares of fewer satellites.

## The full run
It was played once. Four leaders changed by themselves, and no process crashed. The drill failed, with one violation: nation 5
held 73,115 J of an hour in which its orders claimed 73,200.

Its last deed there gave 85 J back to a lender, and was made during the final reading, which took a minute. Nation 5 had earlier
lent exactly 85 J to each of three nations. Their status shows that they made 47 to 74 more deeds after their lists were read. So
we believe that one of them gave its 85 J back and nation 5 passed it on, and that the record has only the second step. The
machines were gone by then, so we could not ask. The check of transfers already allowed for late deeds, and the check of quota now
does. That makes it blind to an overdraft by such a deed; 1,240 of the 886,654 were late. With that one change, the same record
has no violation. That was too blunt: the record now keeps the credits that each deed names, and a late debit is passed over only if
one of those is missing from it. The large run's record lacks them, so **its violation stands as unexplained**.

One cutoff was missed, and that is the system's fault. A lender had borrowed seconds on a hot satellite, where quota had passed
through many hands: a later segment with this order and two others was 52 kB. Its only contact lasted three minutes, in which
a share is 22 kB, and other owners took 471 of the 540 kB that can be dealt. So its larger segment stayed on the ground. A grant
that counts on a larger segment is a bet. The cure is to stop sending deeds that the satellite already has, which is not built.

Clients that hung up on a long list made the API log a panic. That is fixed.

## The second run
After cushions, smaller proofs and a stricter auditor, we played it again on a new seed. No quota was over, no cutoff was missed, and hot
fill rose from 93.7% to 95.9%. It still failed: three returning nations took up to 16.4 s to show their partners' orders, which the auditor
now counts. We had expected about 7 s, from a benchmark of 900,000 claims that had gone from 6.0 s to 3.8. That benchmark has no deeds and no
live load, and its machine is not shared with two other replicas. We don't know which of those it is.

We had also expected cushions to bring `own` p99 under a round trip, as they do in the model. It didn't move. This time the machines were
slower, and even refusals had a p99 of 107 ms, so the run can't say whether lenders still wait.

A rehearsal with 1,000 satellites on seven machines, 14 replicas to each, kept every promise but had a median of 24 ms. A replica of
32 nations used over a quarter of a core even when its own nation sent few orders.

## The third run
Before it we profiled a return at full size and [put claims before deeds](claims-before-deeds.md), and [made loans fewer and larger](the-large-tail.md).
Catch-up fell from 16.4 s to 3.5, `own` p99 from 108 ms to 22.1, and the worst nation's fill rose from 84% to 97.5. We had expected 7 to 9 s, and a
p99 of a round trip. The machines were quicker too, and their memory had been touched, so we can't say how much is the code's.

A shorter rehearsal on one machine, with 1,000 satellites, had an `own` p99 of 89 ms. There 1.06% of own grants waited a round trip, most of them
after the cut had healed, and another 2.4% took over 22 ms, nearly all as a crisis began. We could have refused those that wait, at once. That
would meet the aim, but a desk would rather have a grant in 90 ms than a refusal in 2, so we didn't.

**The drill failed again, with one violation.** Nation 23 could have held at most 74,001 J of one hour, and had claimed 74,200.

| seconds into the run | |
|---|---|
| 463.2 | its desk cancels a sealed order of 800 J |
| 610.2 to 633.8 | eleven orders of 400 to 1,000 J for that hour are refused, for no energy |
| 637.821 | an order of 400 J is granted, by the drill's clock |
| 637.828 | the satellite logs the cancellation, by its own machine's clock |
| 639.4 | another 400 J is granted. Later the last 201 J are lent, and 73,800 J run |

So the ledger kept the quota for 170 s after the request, and freed it within four seconds of the satellite's only word on it. Nothing but that
word frees a sealed order. For the grant to be right, the satellite's machine must have been ahead of the drill's by 7 ms and the receipt's way home.
A drill on several machines allows them 100 ms, but the auditor had compared the two clocks exactly. It now allows that, and passes the same record.
We tried to measure the offset from the record, and could not: nothing in it ties the drill's clock closely to another's. The drill should record the offsets.
