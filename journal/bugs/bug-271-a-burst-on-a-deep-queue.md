# Bug 271: a burst on a link with a deep queue looks like a cut

What this entry leaves open was mostly closed by [one failure detector](../one-failure-detector.md). A burst that is sudden enough
still looks like a cut: `TestASuddenBurstOnALinkWithADeepQueueIsNotTakenForACut` is expected to fail.

## How it showed
A tester's case for [bug 268](bug-268-a-large-booking-looked-like-silence.md) still failed after that fix. Its links carry 250 kbit/s, and each has one queue with no limit.
A nation takes 5,000 orders for one satellite. Five more, which need a partner's next contact, are then refused as `no_pass`, and that contact takes none up. No saved order is lost.

## Cause
Some 700 kB of claims and bookings enter the link at once, so its queue grows to about 20 s. The other connections get no byte through, count as cut, and are made anew.
Each hello waits in the same queue and is given up after 5 s. Hellos are large, because of TLS's post-quantum key share.
From 37 s to 91 s of a run, the first bytes of new connections were 94% of what the nation sent, and the queue fell only from 22 s to 11 s. So it is not bookings, sent again, that keep it long.

## Attempts that failed
Each was built, and run once on the tester's case with processes. None was kept.

| change | the five orders | on board after the contact | queue at 60 s |
|---|---|---|---|
| none | `no_pass` | none | 18 s |
| redials back off to 5 s | `no_pass` | none | 11 s |
| gRPC's windows cut to 64 kB | `no_pass` | none | 9 s |
| hellos with X25519 alone | `no_pass` | 4,100 | 2 s |
| both of the last two | `no_pass` | 4,100 | none |
| stations, pings and reads allow 30 s of silence | held, and ran | all 4,105 | none |

Backing off would use up the 10 s after a cut. Small windows would slow every catching up. Small hellos give up the post-quantum key exchange, and only shorten the trouble.

The last change cures the case, but brings a worse fault. For the sender's peer, a long queue is the same as a cut in one direction.
With that change, a nation whose outward links were cut for 7 s went on granting orders that only partners' stations could take up. Without it, it stopped after 3 s.

What is left to try is to pace all of a nation's connections to a partner together, by the delay that they see. That needs a measure of the link which its replicas share.

## Tests
`TestABurstOnALinkWithADeepQueueEndsNoOtherConnection` is expected to fail. It passes with a burst of 20 kB, and with the last change above.

## What an operator can do
Have the link's connections take turns, as with fair queuing. The same case passed on such a link.
