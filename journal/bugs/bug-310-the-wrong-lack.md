# Bug 310: a refusal names the wrong lack (open)

## Cause
`judgeShortage` finds that partners can't cover an order, but doesn't pass on why. The ledger then places it on the nation's own quota, and `firstFit` blames the budget if no hour has enough, whoever has the seconds.

## Is order `bg-460` the same?
Probably, but this is from its record and the code alone. It wanted 4 exact seconds and 4 J, and was refused `no_energy` for good.
- Its nation had 0 J left, and five partners had 3,600 to 17,944 J free. So the reason is very likely wrong.
- It waited 136 ms, which is about one ask, and no deed was made. To be denied energy by all five would take several.
  One is enough if the seconds' holder denied them, since the energy is asked of that lender too.
- But no order had been granted those seconds. Only the holder's floor or reserve would then justify a no, and the record has no quotes. **So the refusal itself is not shown to be right.**

## The fix that we would make
Before a final refusal, search the hoped-for market again with no budget. If that fails too, the lack is `no_time`; otherwise try energy alone and storage alone.
Put the result in `Decide`, for the ledger to use only if its own placement is short. Log the quotes on which a final refusal rests, which would have settled `bg-460`.
