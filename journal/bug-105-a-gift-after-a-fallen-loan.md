# Bug 105: a satellite refuses an honest gift, once its giver has spent a loan that fell

Open. No fix has been tried.

## How it showed
In simulated seed 1401010, and in [the work that did not land](work-that-did-not-land.md). A gives B all its energy for an hour, and runs an order on a loan
from C. C is revoked, and the loan falls. B's order on the gift then expires, though B had no dealings with C. The report is true, and the battery is safe.

## Cause
The satellite had not seen the gift when it ran A's order, so it charged that to A's share. When B brings the deed, the energy is gone.

## Fix
None. A could send its own debits up with its orders, so that those rest on the loan on board too. The energy is spent all the same if the revocation
comes after the run, so a full cure needs loans that can't fall once they are used, as bug 44 does.

## Tests
`TestAGiftIsGoodThoughItsGiverSpentALoanThatFell` is expected to fail. The simulator's `grants_run` passes over an hour in which this may have happened
(`mayBeOverspent`). That excuse is wider than its cause, since it doesn't ask whether the missed order rested on the refused deed. It must go with the bug.

## Cost
None.
