# Bug 512: a lender's uncleared hour was called a lack of time

A model that [tested earmarks](../breaking-earmarks.md) saw it 11 times on real processes. After a lender's new life, partners got a final `no_time` for seconds that nobody had granted.

**Cause.** A witness's testimony names the hours in which it signed a deed that the ledger lacks, and not what the deed gave. So a lost deed of 1 J bars the lender's whole share of that hour and satellite, for good.
Its own desks were told `uncleared`. To a borrower it quoted nothing spare, just as if it had used it all.

**Fix.** The lender now marks that quote `refused`, which has always meant that it would lend none of the hour. Before a final refusal, the borrower searches again without the quotes of blocked lenders.
If the order then fits, its reason is the new `lender_blocked`. A lender counts as blocked if it has refused the hour, the mirror of it is current, and it either has had an earlier mandate or is [out of deeds](bug-981-no-time-after-256-deeds.md).

**Not done.**
- Any `refused` quote could have given the new reason. But a policy that the borrower has yet to hear of is refused in the same words, so one order would have had either reason, by a race. That can still happen with a lender that has changed its key.
- The quota stays unused. To free it, the new life would have to put the deeds that it lost into its book. It [fetches them](bug-513-an-incomplete-list.md) to list them, but one that was countersigned and never delivered can't be fetched.
- An order for a place is judged on the 16 sightings that its refusal rests on, so a blocked lender in a later one goes unnamed. A lender of ledger 43 doesn't mark its quote. The reason is then the old one, which says that no partner would lend.

**Test.** `TestALendersUnclearedHourIsNotCalledALackOfTime` fails without either half. Its lender is reinstated, which clears hours by the same testimony as a new life. The fix was not staged on real processes.
