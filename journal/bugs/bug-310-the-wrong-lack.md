# Bug 310: a refusal named the wrong lack

## Cause
`judgeShortage` found that partners couldn't cover an order, but didn't pass on why. The ledger then placed it on the nation's own quota, and `firstFit` blames the budget if no hour has enough, whoever has the seconds.

## The fix
Before a final refusal, the leader asks the hoped-for market what is lacking (`Market.Lack`). The list of opportunities does the same.
It goes into `Decide`, and the ledger uses it only in place of another of those three reasons. A queued order keeps it, or the ledger's next try would undo it, and `Restate` renews it.

## Was order `bg-460` refused wrongly?
It wanted 4 exact seconds of a relay and 4 J, and was refused `no_energy` for good after one ask. Nobody had been granted those seconds, and one partner had lent only an eighth of its energy.
We had taken that for a sign that no floor was near. **That was wrong.** A relay's block holds just one typical order of over 30 s, so a loan of any second in its middle costs the floor a whole order.

- `TestALenderWithEnergyToSpareKeepsAQuarterOfItsBlocksOfARelayWhole` plays that order in each block of one lender. Six are granted. The last two are refused after one ask, with no deed, just as `bg-460` was.
  In that run the other relay's hour was used up, so the floor was twice as high.
- `TestNoRaceForARelaysSecondsEndsInAFalseRefusal` has six nations race with 2,000 such orders, and then tries each final refusal's loan on a copy of its holder's ledger. None would have been given.

So we take the refusal for right, and only its reason for wrong. The run's own record is gone, so this shows that the floor explains it, and not that it did.
We did not add a log of quotes: in a crisis most orders are refused.
