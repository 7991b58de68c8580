# Bug 1: a leader that was elected again never resumed its duties

## How it showed
A leader lost its majority for a second while it was lending, and was elected again. Its nation went on accepting orders, and sent
none up, ended none and heard no revocation. Nothing raised an alarm. The scenario `step-downs` left about a thousand orders without an end.

## Cause
A term's duties begin only when those of the last term have returned. `signDeeds` looped on `machine.await`, which reported success
whenever its condition held, even after its context had ended. With a deed unsigned the loop spun for ever. Raft's heartbeats come
from another goroutine, so the followers saw a healthy leader.

## Fix
- `machine.await` fails once its context has ended. The other duties' loops (ticks, timetables, the courier's rounds) look at theirs
  on each turn, and the wait for a slot in which to check a partner's deeds ends with the term.
- A watchdog that belongs to no term (`node/watchdog.go`) expects ticks, the courier and the signing of deeds to come round. If one
  has not in 10 s of leading, the replica logs an error, says that it is not ready, and hands the lead over. If it is elected
  again while still stuck, it hands over at once.

## Tests
`TestALeaderThatIsElectedAgainTakesUpItsDuties`, `TestSigningEndsWithItsTermThoughDeedsAreUnsigned` and
`TestALeaderWhoseDutyIsStuckGivesUpTheLead`.

## Cost
None in formats or protocols. A leader that takes over 10 s for one tick is replaced, even if it is only slow.

## Review
Two faults were found in the watchdog. Each has a test that failed before it was mended.
- Two stuck replicas passed the lead between them for ever, and the sound third never got it, since a stuck replica follows as well as any.
  The lead is now offered to each sibling in turn (`TestTwoStuckReplicasDoNotKeepTheLeadBetweenThem`).
- A replica counted as stuck until it next led, even if its duty had ended. It therefore turned down the lead from a leader that reached no station.
  It now stops counting as stuck when its term's duties have returned (`TestAReplicaWhoseStuckDutyHasEndedOffersToLeadAgain`).

If every replica is stuck, the lead keeps going round until one recovers or is restarted.
