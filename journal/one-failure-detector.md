# One failure detector, and routes through any replica

## The problem
"Can I count on this peer?" had 13 predicates for partners and another set for stations, with five limits on silence. Each was a boolean, so every fix added
"not yet known" at one call site. A refusal was final, so the limits were long: a desk waited up to 5.5 s at the start of a cut.
A leader without a link refused what a sibling could have done ([bug 248](bugs/bug-248-a-leader-that-lost-a-few-links.md)), and fixed limits broke slow and thin links
([242](bugs/bug-242-a-slow-link-never-came-back.md), [271](bugs/bug-271-a-burst-on-a-deep-queue.md)).

## The detector
`rules/health` says up, unknown or down. A refusal for a peer that is down can now be tried again, so 1.6 s is enough, and the budgets of patience are gone.

- **Heartbeats are echoed.** The feed's heartbeats show only that we hear a partner. An echo shows both ways, and measures the round trip, which replaced the checks for a lender that can't hear.
- **They don't wait for their echoes.** So a link of 3 s is heard four times a second, like any other, and only the step from fast to slow is a silence.
- **A station answers an owner's heartbeat at once.** The first plan was to keep its own timer and send how long ago it had heard the owner. That is up to 500 ms on a sound link.
  By arithmetic, allowing for it put a one-way cut at 2.1 s, and not allowing for it left 200 ms for jitter. The age is now sent only when no heartbeat has come.

## Routes
| option | for | against |
|---|---|---|
| hand the lead over (164d889) | no new call | it has to be coarse, or a partner moves the lead; so it left bug 248 |
| relay each kind of call, signed (ff3034a) | no handshake | two signatures a call, and a memory of replays that a restart loses; again for pleas, fetches and stations |
| **carry a connection, with TLS from end to end** | one mechanism for every call and for stations; nothing to forge or replay | four round trips at first use; the go-between holds a stream |

We built only the last. At 80 ms, a cut link costs under 1.5 s as unknown and none as down. A leader now hands over only for a key or a mirror,
so probes, portions and hold-offs are deleted.

## Silence on a thin link
Bug 271's entry found that 30 s of patience cured it, but hid one-way cuts, since hanging up was how an owner learnt of one. The two are now apart: the detector stops counting on a peer
after 1.6 s, and the connection lives for 30. That alone would keep a dead connection for 30 s beside a working path. So a silent one **knocks**: it opens a second and sends one byte, which
the server sends back. The knock waits in the same queue, so it comes back first only if the old connection is dead. A second TLS handshake would tell as much, but those were 94% of the jam.

With 5,000 orders in 2 s on one queue of 250 kbit/s, in virtual time, the queue was gone 22 s after the burst. The station was up at every look, each 2 s, since its limits grew with
the measured round trip. That was one run. We did not build the pacing of bulk data that would keep the queue short, so a more sudden burst still looks like a cut while it lasts.

## What we got wrong
- A new detector kept its first 5 s of grace after a peer had been heard, so an early cut took that long to notice.
- The nearest go-between was often a sibling that had lost the same link at the same moment, and had yet to say so. Waiting that out made the partner unknown for 2.2 s. A detour now ends when its go-between withdraws.
- We first kept the hand-over only for keys. Two tests showed that a leader whose mirror hangs or is being refilled had relied on it too.
- gRPC silently moves a stream that has had no answer to a new connection. A booker that takes a stream to deliver all or end can't allow that, so streams are pinned as they open.

## Cost
Each replica exchanges four small messages a second with each sibling and each partner's leader. We did not measure that with 32 nations.
