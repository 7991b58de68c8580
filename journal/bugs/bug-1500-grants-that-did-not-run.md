# Bug 1500: an owner's clock that was ahead cost orders that were on board (fixed down to a limit)

The rules of `affdc5a6` were played on 20,000 seeds from 90000000 on, and 1,000 treacherous ones from 1000090000000 on. These broke `enough_happened`.

| seed | ran | what happened |
|---|---|---|
| 90006966 | 0 of 1 | Nation 1's clocks were 113 s ahead. Its reply at t=5782 had that time, with 9 minutes of the contact left. Satellite 1 then missed three of its orders |
| 90010732 | 1 of 3 | Nation 1's clocks were 345 s ahead. Its reply at t=7717 had that time, 25 s before the contact ended. Satellite 0 missed two of its orders in the next minute |

## Cause
A segment that is dated later than its owner's ceiling raises the ceiling, since that is how a satellite learns that it was frozen. Only the same owner could lower it again.
So an owner whose time was ahead by more than the leeway lost every order on board until a contact after its time was right, although the satellite's clock and all the other owners agreed.

That costs about one order in ten seeds. The auditor leaves such a grant out (`missedByOwnersTime`) if its desk is told `missed`. In these two seeds the satellite lost its disk before it could report, so the desk was told `no_record`.

Our first guess was the fix of bug 1124, which makes a satellite distrust its clock. Both seeds fail without that too. The second was a shared cause with [bug 1510](bug-1510-time-gained-before-the-start.md). That is one way for a nation to get ahead, and the simulator doesn't have it.

## Fix
Such a segment opens a *dispute* (`onboard/dispute.go`). The ceiling rises at once, as before, and the satellite asks the other owners for the time. A freeze would show in their answers to reports that were written after the segment came.
Once a majority of all the nations has answered, the ceiling falls to their time, but never below the owner's own earlier ceiling or the clock. No message, ledger rule or disk changes. The floor, on which running at most once rests, is untouched.

| tried | result |
|---|---|
| Ask the disputed owner again for as long as its ceiling is high, as before | By reading: each answer raises the ceiling again, until the station's 16 brief replies are spent. It is now asked until it has answered in that contact |
| Ask all the other owners at each raise | After a true freeze every owner is disputed, and each answer had the rest asked again, without end. Now nobody who was disputed in that contact is asked for another's sake |
| Ask again whenever a stale answer comes | Over 8 questions to one nation, with two of five ahead. Now one is out at a time |
| Remember the refuted time, and let later segments that fit it pass | Not built. If the owner's clock is set right and the satellite is frozen for as long, an order runs late after a contact (`TestAFreezeAfterADisputeIsStillSeen`) |
| Let the majority's time stand alone | A majority whose stations also set the clock back could make another's order run late (`TestNoMajorityMakesAnOrderRunLateByADispute`) |

**Tests.** `onboard/dispute_test.go`. We took out six clauses of the rule in turn, and each time at least one of those failed.
The story `a-window-past-for-its-owner` gained the reports to the other owners, and no outcome in it changed. There is no Spin model: the rule compares times and sends no new kind of message.

**Gain.** We counted the orders that a disputed ceiling stopped on a satellite whose clock was right. In 600 seeds from 93000000 they fell from 70 to 54. Another 500, with frozen satellites counted too, went from 62 to 49.
That is only a fifth, and the totals of `missed`, about 2,400, move more by chance. At a later commit the first 600 seeds had 33 left: 12 among two nations, 10 with no partner's answer and 11 with too few. None had a majority's.

**Cost.** A few brief replies from each nation in such a contact. If a satellite was truly frozen, and a majority of the nations then signs a time that hides the freeze, the owner's contact no longer stops its orders from running late.

## The limit
Seed 90006966 now runs its three orders. **Seed 90010732 still misses its two,** since only one partner's answer went up before the contact ended. It passes only because its later faults fall elsewhere.

No design runs those safely. Take two runs in which the owner's later time comes, and no majority answers after it. In one the owner's clock is ahead. In the other it is right, the satellite was frozen just before, and the partners that did answer are wrong or lie.
The satellite sees the same in both, and in the second the order must not run. `TestAnOwnersLaterTimeStandsUntilAMajorityHasAnswered` holds that. Among two nations there is never such a majority.
A boot whose first ceiling from an owner is already ahead has no earlier word to go back to, and misses that owner's orders as before.

The auditor was not changed. So it can again count such a grant as undisturbed, when a lost disk turns `missed` into `no_record`. It would have to read the reason in the satellite's log.
