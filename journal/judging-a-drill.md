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

## Reading lists that still grow
The clock keeps running during the final reading, and nations keep lending. A list could then hold a deed that rests on one
that another list, read a moment earlier, lacks. At first we marked the deeds made meanwhile as late, and excused them. That
hid real overdrafts, and could still blame the innocent. The one `large` run probably met such a case.

We thought of stopping all lending through the policy. That changes the Accord under test, which may not be the drill's own.
Reading until nothing changes may never end. We built neither. A deed rests only on older deeds, so one more reading of the
givers' lists has all that is missing, however long the chain. The drill takes just that from it. Then it looks again at
each receiver that lacks a deed, until 10 s have passed. No deed is excused. A holding must lie between what its nation had
before its own late deeds and after them, where any late deed used to excuse the whole hour.

That is two passes through the deeds if nothing is missing, and usually four if something is. It was three.

Our first test planted an overdraft of one joule in a ring of loans, and the auditor passed it. Its replay let a deed be
funded by a later one that rested on it. A deed now comes after the credits that it names.

Drills on one machine read too fast to need the extra reading: 32 nations and 9,156 deeds took 1.3 s, with 2 late. So we
once had three real nations pass quota round without pause, and delayed their lists by 0, 0.4 and 0.8 s. Three runs had 60 to 67
late deeds, fetched 9 to 15 more, and had no violation. It has not been run at the size of `large`.

An unsealed order that expires during the reading, and whose quota is then lent, would still raise a false alarm. We have not seen one.

## Catching up
`large` had a catch-up of 11.6 s and no violation. The check needed a pulse that was sent after the 10 s and still lagged, and
a busy replica gives few. Now the replica must show in time that it has caught up. So a catch-up of just under 10 s can fail
by the gap between pulses, and we accept that. A replica that fell silent used to end its catch-up at its last pulse.

The waits around a catch-up could flatter in three ways. An order that was due just before the return, and delayed by it,
raised the p99 before. A catch-up of under a second was padded with later orders. And the nation that returns sends about 2%
of the orders in `return`, so it can hide in the p99 of all. The first two are mended, and that nation has a figure of its own.

The 10 s before are not a matched sample. In `return` with seed 1 they have 565 orders a second and the revocation's votes, and
the 2.5 s after have 354. In a `chaos` run other faults put the p99 before at 708 ms, against 29 during. We did not search for
a better window, since any choice after the fact could flatter. The report gives the counts.

## Targets
The auditor takes a satellite's position from package orbit, and does the rest with its own geometry. It allows 0.01 degrees for
rounding. A planted window that ends one second late is caught. The simulator invents its sightings, so there only the point
that ran is checked.

## The load generator
It uses the ordinary client, with one goroutine an order. Against a stand-in server in the same process, on a busy 32-core
machine, it sent 20,000 orders a second with 1% more than 4.6 ms late. We thought that was enough.

Two things went wrong on real processes. At first a call hung up after 3 s and dialled again, and nothing bounded the open
calls. With five full Accords on one machine, `calm` had 55,000 orders waiting after two minutes and was not recovering. Now
a nation has at most its busiest second's worth of calls open, and the drill hangs up only on a nation with no pulse.

And in `burst`, on a machine that others were loading, the nation fell behind, thousands of calls were open, and the generator
sent 1% of orders 271 ms late or more. The report said so. We have not yet found out how much of that was the machine.

Orders past the bound on open calls queue in the drill. Their waits count from when they were due, so none is understated. But the
Accord is spared their load, and gets them in order, so a run may look better than an open loop would. Nothing showed when that
happened, since `sent_late_ms` stops before that queue. `held_back_ms` does now. A drill of 32 nations on one crowded machine
had 833 such orders. Earlier records can't tell.
