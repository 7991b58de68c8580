# Stations' uptimes tell a freeze from a leap

## The problem
A nation whose machines a hypervisor had frozen went on by the old time, and acknowledged windows that had passed (bug 173). One whose clocks had only leapt could not rule out a freeze, and that doubt
stopped its orders on any satellite that restarted (104). And if all its machines restarted under a bad time server, it believed them, and expired saved orders. Partners can settle all three, but not during a cut.

## Options
| option | verdict |
|---|---|
| The stations' clocks, which are in their heartbeats | The nation sets those, and a cut-off nation does so within a second of a thaw |
| Uptimes in the heartbeats | Only the leader hears them, but every replica dates batches. Nor does a heartbeat show how long it was on its way |
| Every replica asks every own station twice a second | 360 calls a second in the brief's Accord |
| **Every replica asks one station each 250 ms, and all while there is a question** | Chosen: 84 calls a second, however many stations there are |
| Every grant waits for a station's answer | It would close the last half second after a thaw, for a round trip on every order |
| **Clients send their clock, and a replica that is over 3 s behind it asks its stations first** | Chosen too: it closes that half second for our clients, and costs a round trip only to a client whose clock is ahead |

A replica ties each station's uptime to its own time only while it has no doubt, and saves these anchors, so they outlive its machine. A station that restarted during a freeze thus refutes nothing.

## Trust
Most of the nation's stations can put its time forward, and never back. The ledger takes that for a leap, which an administrator can undo. An only station can confirm the machines' clocks, but can't go beyond them.
We first meant to hold all decisions as soon as one station was ahead. But one stolen key of two could then have stalled the nation for ever.

A cold start waits up to 30 s for the stations, or 3 s for a majority of the nations, and then believes its machines. To wait for ever would stop a nation whose whole ground segment lost power during a cut.
At first a majority could give any time then. `TestPartnersAloneMoveNothingAndStopNothing` showed liars putting a nation a year ahead, so partners can now only say that it is earlier.

## What failed
The check of promises found a nation eight minutes ahead with no fault. Its clock had a speed but had yet to start, and the stations' counts were carried forward at that speed, so it seemed to have lost time.
A count now has no speed until the clock runs, and counts are dropped when the speed changes.

On overloaded cores a cold start once believed a bad clock though its station was up. It then gave stations only 3 s, and took a ledger whose log was not yet replayed for a new nation's. We could not tell which it was, and mended both.

A cold start at first asked nobody if its ledger was empty, since a new nation has nothing to lose. But a nation that has lost its disks is founded anew too, and on new machines. With clocks 40 days ahead it read its copy,
gave up its open orders and refused every new one, though all its partners were heard (bug 281). Only a founding within ten minutes of the charter's start now skips the question.
