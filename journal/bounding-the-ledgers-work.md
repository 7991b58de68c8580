# What a partner can make one command cost

A partner borrowed a nation's seconds, gave them back as scraps, and published 1,800 contacts of one second an hour. No such contact had
room for a proof, so an order tried them all, and took 9 s in `Apply` on every replica. A tick retried 256 queued orders, at that price each.

## Impossible input first
A partner's timetable must now be one that the planner could have made: contacts of 3 to 10 minutes, one at a time on each antenna, and 20 minutes
apart for each satellite. That leaves three contacts an hour for each nation and satellite. It must also agree with the orbits, which costs 0.4 ms for
an hour's 225 contacts. That is floating point, so the proposer does it.

That was not enough. `BenchmarkUnderSiege` keeps within those limits, but not the orbits. All seven nations have the most contacts, the uplink is a sixteenth of the usual, and
in each of 72 hours the scraps come after 100 deeds that each name 101 credits. An order still took 1.1 s.

| | before | after |
|---|---|---|
| that order | 1,124 ms | 17 ms |
| a tick, with 300 such orders queued | stopped unfinished after a minute | 31 ms |
| a chunk of those deeds | 13 ms | 9 ms |
| 200 certificates of 14 votes that carry nothing | 170 ms | 1 ms |
| a ruling, with 30,000 unsealed orders in a store in memory | 48 ms | 20 ms |
| placing an order in an honest hour with 300 loans | 185 µs | 28 µs |
| the proof of all that hour's orders | 14 µs | 6 µs |
| `Held` for that hour, which did not change | 11 µs | 9 µs |

These are short runs on a shared machine. The last row shows the noise.

## Then better algorithms
- A proof walked every credit that each deed names, through a map. Each deed now has those as a bit set, so a proof costs a few words a deed.
- Funding sorted a slot's credits at every try. A page now keeps them sorted.
- Contacts and free runs were walked from the start at every try, and are now searched.
- A deed rewrote the list of moved seconds three times for each of its runs, and now does so once.
- Advice searched again the range that had just failed. A ruling read every unsealed order from the store.
- The proposer sorts out the certificates that are false or say nothing new.

We considered giving each deed a vector of how far it reaches into each giver's chain, which would make a proof's size cost nothing at all. It is exact only
while chains never fork, and a revoked giver's can. We also rejected a limit on an order's tries, since it would refuse honest orders among many nations, where a share of a contact is small.

## A budget only for the queue
Retries of queued orders count their steps, and stop at 500,000. The next tick goes on from there, so this delays and never refuses. The count doesn't depend on what
is cached, since a replica that has just started must agree with the others.

## What is left
The bound is for one command. A batch of a hundred such orders costs a hundred times 17 ms. Some work grows
with the nation's own orders, such as expiring them all when it is revoked.
