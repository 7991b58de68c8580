# Small shares in usable pieces

## The problem
The worldwide Accord has 36 nations, with shares from 50% down to 0.25%. Under [the deal](the-deal.md), 0.25% is 630 J of each imager's hour, which pays for 3 s of work,
and 7 s of a relay's. Everyday orders take 2 to 8 s and 10 to 60 s. So such a nation, cut off, could run only its shortest images, and no relay order at all.

## Options
| option | verdict |
|---|---|
| Let unused budget carry over between hours | Not built. The battery's and the recorder's bounds, and every proof, go by the hour |
| Keep the seconds as they are, and gather only the budget | On paper, a block of 10 s holds one order of 6 s, so 40% can still be lost |
| Give the small nations a few seats in the round, and rotate who sits there each hour | On paper, the round and the rotation can keep in step, so that one nation always gets the hours with a block less. On a relay that is a fifth of its seconds |
| Each small nation takes its hours independently | On paper, an hour can be overbooked if most shares are small |
| **Pieces in one rotation, with the others' round paused during them** | Built. Every share is exact, and an hour's pieces always fit |

The other choices:

- **What is small.** We first took one limit for both kinds, a 48th. But 1.5% of an imager pays for 19 s in every hour, and pieces would take over half of those hours away. So imagers have a 100th.
- **A piece's size.** 42 s of imaging is the least of which orders of any one length from 2 to 8 s use 95%. With 24 s, orders of 5 s use 83%.
- **Its blocks.** One run of 120 s would pack best. By calculation it meets 7% of an hour's overflights, where six blocks meet 28%.
- **Satellites' places in the rotation.** The golden ratio, which spreads the round, would bunch a nation that has a Fibonacci number of turns. A step of one hour for each satellite gives the smallest nation exactly 15 of 200 imagers in every hour.
- **A field, not a version.** Earlier programs refuse a field that they don't know, and the fingerprint covers it. A charter with no small share has no such field, and stays as it was.

## Cut off
The simulator's smallest nation has 0.25% of 48 physical satellites, and one station. Its desk knows nothing of the deal, and sends everyday orders with a range of four hours. Each is one run.

| | of its share's energy, granted and run |
|---|---|
| spread, among four nations | 48%, all of it images of 2 or 3 s |
| pieces, among four | 98%, and every grant ran |
| pieces, among all 36 | 94%, and every grant ran |

Antennas matter where they are few. With four for 240 satellites, this many of 490 pieces had a contact in the two hours before:

| the planner serves first | pieces | longest gap between a satellite's contacts |
|---|---|---|
| the longest unseen, as before | 116 | 10 h |
| any satellite with a piece due | 472 | 15 h |
| **the soonest piece** | 479 | 15 h |

## Connected
`bench/lending` played three hours of `large --nations 36 --satellites 120 --stations 72 --per-hour 3000`, with those shares, and with three nations cut off for an hour.
Each order's nation was drawn again: by share, or by its square root, so that small nations ask for far more than theirs. "Small" is the 25 nations under 1%. Each column is one run.

A proof is the deeds behind one nation's grants in one satellite-hour, as if none were on board. Uplink bytes are reckoned from those, with 64 for a command and 160 for each such hour.

| | by share: spread | pieces | by its root: spread | pieces |
|---|---|---|---|---|
| fill: overall, hot, worst nation | 93.6, 88.2, 91.1% | 93.2, 86.9, 89.4% | 86.0, 76.7, 63.1% | 88.8, 82.4, 73.9% |
| deeds | 4,401 | 3,740 | 11,030 | 10,872 |
| asks | 7,077 | 6,039 | 30,318 | 27,969 |
| proofs; their mean and largest, kB | 658; 10, 103 | 848; 9, 94 | 1,495; 18, 283 | 1,695; 20, 231 |
| uplink bytes a grant | 983 | 1,127 | 3,928 | 4,712 |
| small nations' orders granted | 82% | 87% | 71% | 78% |
| and that waited for a partner | 66% | 84% | 71% | 82% |

We had expected pieces to save proofs. They don't: a small nation's order for a named satellite and a few hours now usually finds nothing of its own, so more of them borrow, and the uplink carries a sixth more.
On a nearly idle fleet, with a sixth of those orders, deeds rose from 219 to 333. Under load they fall. We take that to be because a hungry nation no longer gathers crumbs from 25 lenders.

Small nations get more of their orders granted. We did not measure how much of that is their larger part of the uplink.
Under either deal, the commonest refusal at a small nation is for a proof that outgrows its part of a contact. That is the next thing to fix.

## The cost in processor time
Listing an hour's blocks takes 2.1 µs for the largest nation, against 0.6, and 0.9 µs for one with 3%, against 0.1.
