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
