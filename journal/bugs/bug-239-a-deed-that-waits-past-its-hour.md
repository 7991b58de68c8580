# Bug 239: a deed that waited past its hour stayed in transit for good

## How it showed
A reviewer found it in a starved run of `away`, where it broke `whole_transfers`. Every nation showed a deed as in transit, though its receiver listed it and all that it rests on. No quota was at stake, since the hour was over.

It repeats on real processes. Nation 0 gives to 1, which passes that on to 2. Nation 2 is cut off when it has only the second deed, and comes back over an hour after theirs has ended. If it comes back sooner, both arrive.

## Cause
A deed waits in the book for those that it rests on. The book forgets an hour once the next is over. What came after that was only saved for the record, and nothing looked at the waiting deed again.

## Fix
A deed that still waits as its hour is forgotten counts as arrived, like one that comes only then (`arriveLate` in `ledger/arrivals.go`).
That replaces the rule that looked for arrivals when the time was set back, which now has none left to find.

## Tests
`TestADeedThatWaitsPastItsHourDoesNotStayInTransit` fails without the fix. `TestADeedThatCreditsOnceALeapIsUndoneIsShownAsArrived` holds what the old rule did.
The case on real processes passed twice with the fix, and failed twice without.

## Cost
The ledger's version is 33. If a receiver's time leaps past a waiting deed's hour, that deed is shown as arrived before it has credited anyone. One that comes during such a leap always was.

## Review
It held on real processes with the receiver cut off, paused or killed until the hour was forgotten. The deed stayed in transit until the receiver was back. Both tests fail without the fix.

The cost is real, and new for a deed that came before the leap. A receiver that was cut off was set 6 hours ahead and back. It showed the waiting deed as arrived, and rightly showed none of its seconds as held.
Once the cut ended it was credited. This is not mended. A ledger can't tell a leap from an outage, so waiting until a leap can't be undone would keep such a deed in transit for 30 days after an outage.
Waiting for the missing deed would let its giver hold this one up for good.
`TestALeapShowsNoWaitingDeedAsArrived` is expected to fail. The fix stays, since the old bug took only a cut. A cure would have a receiver take its word back, which notices can't yet say.

## Fix of the rest
The expected failure was sound: the deed had credited nobody, its hour was still to come, and its giver showed it as arrived. No notice needs taking back if none is given too soon (`ledger/late.go`).
Until a forgotten hour is surely over, a deed arrives only if it would credit the nation in a book that had that hour. Such a book is made from the saved deeds whenever another comes for that slot.
That also covers a deed that comes during the leap. An hour is surely over once the time less its leaps has passed it.
It is also over a horizon and 25 hours after its deed was there, by the measured time, since witnesses countersign nothing that is further ahead.

**Tests.** `TestALeapShowsNoWaitingDeedAsArrived` now passes, unchanged. It fails without the fix, as do `TestADeedThatComesDuringALeapArrivesOnlyOnceItCredits`
and `TestAfterAnOutageADeedArrivesWithWhatItRestsOnOrWhenItsHourIsSurelyOver`. This was not tried on real processes.

**Cost.** The ledger's version is 35. If a deed's hour went by in its receiver's outage, and the deed that it rests on never comes, it stays in transit for longer:
by as long as the last outages lasted, and about four days at most. No quota is at stake then. While a slot has such a deed, each stretch of a log that adds to it has all its deeds read again.
A time that was wrong without any leap, or that most witnesses shared for days, is still believed.

## Review of that fix
Its three tests fail without it, and passed 20 times. Nothing broke on real processes, among five nations, with a deed that waited at its receiver during a cut:
- The receiver's time leapt by six hours and was set back. The deed stayed in transit, and was credited and shown as arrived once the cut ended. Without the fix it was shown as arrived at the leap.
- The whole Accord was down past the deed's hour. The deed arrived once the cut ended or, if that went on, about four hours after the restart.

A deed that comes during a leap was tried only in the ledger's test.
