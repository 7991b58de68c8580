# Bug 1081: since the fix of bug 1041, a nation's own stalled deed holds its order for 10 s

**Found by** a model that tested that fix on real processes.

**How it shows.** A gift is pending when two of its giver's witnesses vote to revoke that nation, so it stays pending while those votes stand. The giver orders the gift's seconds, with every nation in touch.
It gets 503 twice, asks the receiver 37 times, and after 10.6 s is refused `search_incomplete`, with nobody `missing`. Ledger 43 answered in 0.1 s. A want of witnesses is to be reported within 2 s (P183, P180),
and the receiver and third nations are told `witnesses_unreachable` at once. Further such orders wait 2.3 s each. A queued one goes on asking, four times a second.

**Cause,** from reading. `deedsTo` (`lending/quote.go`) now counts a stalled deed, so the receiver's quote stays `Provisional` for as long as the stall lasts.
`judgeShortage` (`control/shortage.go`) surveys until its patience is used up. `silent` then blames the search, and shortens the patience with a receiver that has done nothing wrong.

**Fix.** A quote from a partner that awaits a stalled deed of the nation's counts as unwitnessed. So no refusal rests on it, and nobody is asked again. The order is told `witnesses_unreachable`, with the nation itself as `unwitnessed`, as third nations are told.
**Cost:** in the moment between the end of a stall and the deed's signatures, such an order is refused and may be tried again, where it waited.

**Test.** `TestAnOrderForSecondsInTheNationsOwnStalledGiftIsToldSoAtOnce` fails without it.

**Script.** `bench/bugs/1081-own-stalled-deed-holds-an-order/run`.
