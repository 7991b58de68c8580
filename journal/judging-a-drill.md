# Judging a drill without guessing

## The problem
A client sees an order only at a few moments, and some requests get no answer. Quota that a cancelled order frees may be
granted again. So "these two orders overlap" is not a violation by itself, and "it was cancelled at some point" is not
an excuse. An auditor that guesses either cries wolf or lets bugs through.

## What we chose
Every event gets two bounds. An order had its window by the first answer that showed one. It kept it at least until the
latest of: the last request that found it alive, the sending of its cancellation, and its satellite's word. Two orders
clash only if each was granted before the other could have been freed. Acknowledgments and deeds are bracketed in the same way.

We did not try a linearizability checker. The history has a million operations, and a model of the ledger would repeat the
ledger's decisions. With bounds, each check is a sort and a walk: a made-up record of a million orders takes 3.2 s.

The bounds alone would excuse a bad grant that its satellite then refused, because that order "ended". So a refusal on board
for overlap, budget, holder or lane order is itself a violation, unless a revocation explains it.

## Ending a run
An order that ran just before the end has no receipt yet. The next contact is up to 87 mission minutes away, which is 87
wall seconds. Waiting would more than double the shortest drills. Speeding the clock up would test another system.
So the drill stops, takes what ran from the satellites' logs, and lets an order be open only if it has not had two
undisturbed contacts since its window.

The clock keeps running during the final reading, and nations keep lending. A receiver's list could then hold a deed that
its giver's list, read a moment earlier, lacks. So the givers' lists are read before and after everything else, and deeds that
appear in between are marked as late.

## The load generator
It uses the ordinary client, with one goroutine an order. Against a stand-in server in the same process, on a busy 32-core
machine, it sent 20,000 orders a second with 1% more than 4.6 ms late. We thought that was enough.

Two things went wrong on real processes. At first a call hung up after 3 s and dialled again, and nothing bounded the open
calls. With five full Accords on one machine, `calm` had 55,000 orders waiting after two minutes and was not recovering. Now
a nation has at most its busiest second's worth of calls open, and the drill hangs up only on a nation with no pulse.

And in `burst`, on a machine that others were loading, the nation fell behind, thousands of calls were open, and the generator
sent 1% of orders 271 ms late or more. The report said so. We have not yet found out how much of that was the machine.
