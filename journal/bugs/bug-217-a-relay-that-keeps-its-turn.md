# Bug 217: a lying relay kept its turn, and hid a partner's orders that another could have brought

## How it showed
The review of [bug 168](bug-168-kept-heads-pass-for-heartbeats.md) read it, and tests of the feed showed two ways. In each, orders were still missing 10 s after an honest relay could be reached. The partner was rightly `unheard`.
The liar needs heads that seem fresh, which it can keep from an owner whose clock is fast.

## Cause
The 5 s in which a relay must bring an answer to a challenge were counted for each stream, and only once it was level. So a liar hung up and went on at its next replica, or doled out the orders and was never level.

## Fix
They are counted for the nation's whole turn, from its first chunk that seems fresh (`bringsSince` in `feed/route.go`).

## Tests
`TestARelayThatBringsNoAnswersCannotKeepItsTurnByHangingUp` and `TestARelayThatBringsNoAnswersCannotKeepItsTurnByTrickling` fail without it.

## Cost
Each liar on the route can still cost some 5 s. An honest relay whose link is too thin to get level now gives way to the next after 5 s too.

## Review
Both tests fail without the fix. On real processes a backlog of 5,000 orders crossed honest relays in 1.6 s, and in 12 s on links of 0.25 Mbit/s. A relay that gives way loses nothing that it has brought.
One liar could still break the 10 s, with no kept heads: each of its replicas answered, said nothing for almost 3 s, and hung up. After 1.5 s of no use, a refusal now ends the nation's turn (`idleSince`).
`TestARelayThatSaysNothingCannotKeepItsTurnByHangingUp` fails without that. On a slow link, some of an honest relay's replicas now wait for the next round.
Liars' turns still added up, and a liar with kept heads could keep its turn for the authority log ([bug 230](bug-230-liars-take-turns.md)).

A second reviewer tried `idleSince` on honest relays, in tests of the feed: round trips of 0.5 and 0.9 s, one replica of three dead or silent at each relay, and one relay that did not reach the owner itself.
In eight cases an order and a deed came within 3.4 s of a cut. No replica is passed over for good, since a nation's next turn begins at the replica after the one that failed.
