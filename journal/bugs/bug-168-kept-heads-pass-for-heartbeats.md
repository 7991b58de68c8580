# Bug 168: With a wrong clock, what a relay had kept passed for fresh news

## How it showed
A review of the feed found it. A partner's replica, whose clock is a day ahead, tells a third nation of an order and is cut off. We get that order later from the third nation.
The partner then counted as heard a moment ago. So during such a backlog, and for 2 s after it, lists lacked its orders and did not name it as `unheard`. A clock of ours that is behind does the same.

## Cause
A relay keeps each chunk with its head, and so with the time that its owner wrote there. Only that time, against our own clock, told a kept head from a heartbeat.

## Fix
A relay sends a heartbeat without entries only once we lack nothing, and only while it hears the owner. Until one has come on a stream, a head that seems recent says nothing of freshness.
A relay that lies could still keep a heartbeat until it seemed new. So a reader that hears claims through a relay also challenges their owner, twice a second, and the relays pass that on (`feed/pulse.go`).
The owner signs the nonce and the end of its log. Once the reader has that much, its view is as young as the challenge, by its own clock, and never younger. A relay that brings no answer for 5 s is left for the next.

## Tests
`TestWhatARelayHasKeptIsNotFreshThoughItsOwnersClockIsAhead` and `TestARelayThatIsCatchingUpPassesOnNoHeartbeatFromBeforeTheCut`. For the challenge: `TestALyingRelayPassesOffNoOldHeartbeatAsFresh`, `TestNoAnswerToAChallengeHidesAnOrder`,
`TestARelayThatBringsNoAnswersIsLeftForAnother` and `TestAPartnerIsHeardThroughAChainOfRelays`.

## Cost
A partner is `unheard` through a relay whose link is too thin ever to get level, even while that is under 5 s behind.
Partners serve one more call, and an owner signs twice a second for each replica that hears it through a relay. A relayed view counts as older, by up to half a second and its round trips.
On real processes that was 0.5 s through one relay, 0.9 s through two, and 2.5 s through two on links of 400 ms. The partner was `unheard` in 1 list of 353, while relays were being cut.

## Review
An honest relay that was itself catching up passed on its last heartbeat from before the cut. It now forgets that when a backlog begins.
Refusing every head that is dated ahead would not do, since the liar can keep each until its date. It would also shut out every owner whose clock is fast.
On real processes a partner granted about 800 orders a second, and was heard only through a relay after a cut of 8 s. It was `unheard` for the first 2.2 s. No list called it heard while an order of 5.5 s before was missing.

A second review tried the challenge on real processes. Through two relays, the partner was `unheard` in 0 of 91 lists on links of 500 ms, 5 of 90 at 800 ms and all at 1 s. Without the fix that was 0, 20 and all.
At about 70 orders a second it stayed heard while its own leader and each relay's were killed, and while a relay's replica was paused. It was `unheard` in a split, and heard again through a relay. No list was wrong.
The owner signs only a `Pulse`, under that kind's name, and at most 1,000 a second for a nation. Floods of challenges, also cancelled ones, got no honest relay blamed, but could crowd out others (bug 207).
The four new tests fail without their parts of the fix. A liar could keep its turn by hanging up within 5 s ([bug 217](bug-217-a-relay-that-keeps-its-turn.md)).
In a test of the feed through two relays, each of 12 orders showed within 1.3 s on round trips of 700 ms, 2.1 s at 1 s and 4.8 s at 1.4 s. So the 10 s hold, though from 1 s on the partner is always listed as `unheard`.
