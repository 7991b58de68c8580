# Bug 268: on a thin link, a large booking looked like silence

## How it showed
A tester found it. On links of 250 kbit/s, a nation had some 4,100 sealed orders on one satellite. It sent each partner 25 kB/s without end.
The partners' stations counted as lost, so orders that needed them were refused as `no_pass`, and the pass was missed.

## Cause
Heartbeats share a stream with bookings, and gRPC shows a message only once it is whole. So a station hung up on a booking that took over 2 s, and the leader sent everything again.
The leader did the same to a report that took over 2.5 s, and stopped counting on the station after 1.2 s.

## Fix
Both ends now count a line as heard while its connection brings bulk: reads of 256 bytes or more, below TLS (`wire/inflow.go`). Pings and probes are smaller.
Silence is timed from the last such read, so a cut is noticed as soon as before. One message may take five minutes, and a caller that trickles gains only what heartbeats would give it.
The leader counts bulk only once the present stream has brought a message, since a handshake says nothing of what a station flies.
A station still dismisses an owner as a witness to the time after 2 s without a whole message, because the heartbeats behind it will be old.

## Tests
`TestABookingThatIsSlowToCrossIsNoSilence` and `TestAReportThatIsSlowToCrossIsNoSilence` fail without it.
`TestACutInTheMiddleOfABookingEndsTheLine` and `TestOnlyBulkPutsOffASilenceAndNotForEver` hold the limits.

The tester's case was run again, with processes, on two kinds of link. Each row is one run, but the last is three.

| link of 250 kbit/s | code | five orders that need the partner's contact | on board after it, of 4,105 | sent to its station |
|---|---|---|---|---|
| connections take turns, a packet each | before | held, and none ran | 512 | 1,000 kB, and rising |
| the same | now | held, and all ran | all | 384 kB |
| the tester's: one queue with no limit | now | `no_pass` | none | 243 kB |

## What is left
The tester's link has a second fault, which this does not fix. It takes the whole burst of claims and bookings at once, so its queue grows to some 20 s, and a connection gets no byte for longer than a cut is allowed.
The booking is no longer sent again, but every line is redialled, and the handshakes nearly fill the link. After 45 s the queue was still 15 s long.
That is [bug 271](bug-271-a-burst-on-a-deep-queue.md), which is open.

## Cost
A reading of the clock for each large read. A link must still carry a booking before its cutoff.
By the code, a connection that gets under some 3 kB/s is still closed by gRPC's ping, which wants a whole frame of 16 kB within 6 s.

## Review
Nothing broke. Both tests fail without the fix, and all four passed 20 times under the race detector. Counting the link's bytes bore out the account of what is left.

With processes, a desk sent an order every 0.15 s that only partners' stations could take up. This is how long after a fault the last was granted, in one run each. The promise check held in both.

| fault | before | now |
|---|---|---|
| a cut | 0.8 s | 1.0 s |
| a cut of the way in | 1.1 s | 0.9 s |
| a cut of the way out | 2.6 s | 3.1 s |
| frozen stations | 0.9 s | 0.8 s |

Heartbeats, and a station's look for silence, come every 0.5 s, which covers the differences. Grants began again within 1.1 s of each fault's end.

The rest is by the code alone. A hostile station that trickles stays reachable, as it could with heartbeats, and each line has its own connection and limits.
If only the way out is cut while a large report comes in, the station's hanging up waits behind that report. So such a cut is noticed later than before, by as long as the reports that were already sent take to cross.
