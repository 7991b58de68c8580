# Bugs 790 and 791: a nation without its stations seemed up to its partners

A model that tested loans found both, in the first version of [the wait for the stations](bug-502-the-last-second.md). That was never released.

## How they showed
A nation had lost most of its stations. A lender that needed it as a witness went on debiting loans that nobody signed, and then refused orders on its own share (790).
A borrower asked it for 10 s, and its orders on its own quota waited behind that (791).

## Cause
A heartbeat said whether the ledger had halted, but not whether it lacked its stations. It neither lends nor countersigns in either case.

## Fix
It sets the same flag in both cases, so partners of the last release count it as down too. That takes up to 6 s at an idle nation, and 3 s once anything waits. A loan that is debited meanwhile stays pending until the stations are back, as at the start of a cut.

## Test
`TestPartnersTakeANationWithoutItsStationsForDown`.
