# Bug 357: lost pleas, and lost answers to them

## A deed stayed pending for 11 s after its link was mended
Seed 50000277, at `c95b8e45`, broke `refusals_name_the_missing`. Each plea that ran out of time doubled the next one's timeout, up to eight times, in case the link was too thin. Meanwhile no other plea goes to that witness.
A flapping link lost several, and the last just before it was mended. Orders were refused as `witnesses_unreachable` until that one had run out.

A plea of under 4 KiB now lengthens no timeout. Counting pleas that were lost together as one would only have made this rarer.
`TestADeedIsCountersignedSoonAfterItsPleasStopGettingLost` fails without the change.

## The auditor blamed a deed that was credited and pending
Seed 50003209 broke `transfers_are_whole`. Among three nations, both witnesses delivered their countersignatures to the borrower, and the lender was cut off before it had them.
One witness was then restored and halted, so the lender could never ask again. The debit and the credit both stand, so the transfer is whole.

The check was older than direct delivery. It now passes such a deed only if the giver's witnesses that kept their ledgers are no quorum. That the credit had its witnesses is checked as before.

## The simulator's satellites looked from their old orbits
Seed 50006450 broke `enough_happened`: after a burn, orders that were granted by the true orbit expired as `out_of_view`. The simulator's radios followed a burn, but its imagers flew on by the charter. They now fly the true orbit too.
