# A new life

**The problem.** A halted nation had two ways on: a new Accord for all, or an administrator's word that nothing was lost. A wrong word granted quota twice, and nothing could check it.
`boreal node vouch` had the same fault one level down. Both are gone.

**The design** assumes the loss, and rules out each thing that the lost entries can have done (`internal/rules/ledger/life.go`). Most of it was there for thieves:
a former life is a thief who means no harm. A new key fences its commands and disowns its logs, and witnesses' testimony names the hours that it gave away.

| question | options | chosen |
|---|---|---|
| How many votes? | A revocation and a reinstatement, or one grant | One. A grant that adopts no orders already fences, and makes witnesses testify. |
| Which ledger wakes? | The one that has the key, or the one that drew a number | The number. Replicas of two sites can share a folder of keys. A restore clears it. |
| Open orders | Adopt them; give them up; ask the satellite | Ask. Adopting would keep lost orders alive on board too, on seconds that look free. Giving up says that an order won't start, which is false until its satellite has heard. |
| Loans to the former life | Have deeds name their receiver's life, or use them | Use them. The old site can neither run nor pass on anything in an hour that the new life uses. |
| A halt that a thief forged | Keep the record as a witness, or not | Not. Only the stations could say that the ledger is whole, and they can lag. |
| Timetables | Plan them all again, or read them back | Read them back, before planning. Planning again went wrong after a month's outage. |

`spec/life.pml` holds, and fails with each of six rules taken out. It has one unit of quota and no liars, and takes the ruling as given.

**Under load.** In the scenario `new-life` (five nations, 70 orders a second, 240 times real speed) 244 orders came back and 3 were lost, all from the last second.
With the vote scripted, the first grant came 3.9 s after the loss. That run also found a wrong answer: the new life granted nothing in an hour that it had lent,
but still listed that quota as held. An uncleared hour now shows as none held, after a theft too.

A ledger that takes up a satellite's boot after a gap in its time bars every window up to its last sealed order. A new life seals all that it inherits, so one far order kept two days of new ones from running.
`TestANationComesBackFromItsCopyAlone` showed that only when its replicas started over a second apart. Inherited orders can't run again, and no longer count there.

**When the reading ends.** At first a halted ledger read each keeper once, and a new life read none. Three runs lost confirmed orders that the keepers held:
52 that an old site sent between the reading and the vote, 37 at stations that returned a moment after the life began, and 33 under a key that was given as late.
One more reading before the life begins would mend only the first, and waiting for every keeper would let one burnt station stop the nation. So the new life reads on.
A keeper appends only after the head that its caller names, so once it has a piece of the new life's, one more reading is complete. The ledger notes that, and later leaders don't read it again.
A late order's seconds may have been granted again. But that happens only in hours which the satellite had fenced, where the order can't have run, so it ends as `superseded` at once and is never booked.
A ledger that went on before it knew that it was old has used serials again. The copy's grant now takes its serial back from a refusal. Against another grant it is still dropped, and its id is `unknown`.

**What it costs.** Among three nations a deed needs both witnesses, so the partners can't transfer the next four days' hours. That now follows a thief's false proof too, which an overruling used to end for nothing.
Several new lives within four days [bar the later ones](bugs/bug-277-new-lives-in-turn.md) from those days.
A nation that comes back with no backup loses the use of every hour of a satellite in which it had lent anything. Copying its deeds would mend that.
A vote of the last second is lost like an order, and is then the one hidden vote that safe mode allows for among seven.
