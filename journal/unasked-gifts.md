# An order rests on the best quota that will do

A barred partner gave a nation its seconds unasked, and showed the satellite an empty deed under the same number. Orders took the first free seconds, whoever
gave them, so 18 of 40 that fitted the charter share died. Nobody can refuse a deed, because every book must agree on who holds what. But a nation can choose what to rest on.

## Options
1. **Never use a barred, opposed or revoked partner's quota.** Too little, since the first attack comes before anyone is barred. Also too much: it would refuse orders on the
   nation's own seconds that came back, and on loans that it asked for.
2. **Prefer the charter's seconds to all others.** It needs no record of asks. We expected `now` orders to move their lanes past loans that were asked for ahead, and strand them.
3. **Grades.** Quota loses one grade if it was neither asked for nor the nation's own, and one if its giver is distrusted. Firm quota is tried over the whole range first,
   then that of last resort, and the worst never. We chose this.

A deed can't say that it was asked for, since its giver writes it, and the log may bring it before the answer does. So the leader tells the ledger which lender answered in which slot.
If an answer is lost, its loan is only a last resort, and is not given back.

Three other things had to follow the grades:
- Funding took the largest credit first, so an order placed on an honest loan still went up on the false gift. It now goes by grade first.
- Giving back a false "loan" would have debited the nation's true share on board. Only loans that were asked for go back.
- The floor counts only firm quota, or an accomplice's gift would let borrowers take the real thing.

## Numbers, and a wrong guess
`boreal simulate crisis`, seed 1:

| | fill: overall, hot, worst nation | `later_s` |
|---|---|---|
| before | 98.7, 97.7, 97.0% | 37 |
| with grades | the same | 37 |
| with no ask recorded, so that every loan is a last resort and none goes back | 99.0, 98.1, 97.6% | 46 |

We had expected the last row to be far worse. It is one seed, and mixes two changes, so we don't know which of them helped. Asks must still be recorded for a barred lender's loans to be usable.

## Contacts
The same kind of fault: a revoked nation's invented contacts killed 20 of 20 orders. No grant now counts on a station whose nation is revoked on that satellite, though segments still go there
when its contact is close, for earlier grants. A timetable is also [checked against the orbits](bounding-the-ledgers-work.md). A bar or a single vote doesn't rule stations out, since that
would refuse orders `no_pass` over a quarrel about lending. A partner in good standing can still publish a true pass and not keep it.
