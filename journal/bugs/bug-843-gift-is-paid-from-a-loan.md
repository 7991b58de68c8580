# Bug 843: a gift of both seconds and energy is paid from an idle loan, which then never goes back

A model that checked a record of requests against the promises found it on real processes: `bench/bugs/843-gift-is-paid-from-a-loan/run`.
The receiver had no more than before, and got a final `no_energy`.

The gift took borrowed seconds. A deed passes on the budget of the credits that brought its seconds, and only credits that had not been passed on could repay.
Now a gift ends no debt: as much of the share stands in for the loan, and repays it.
A gift may still take borrowed seconds, and its deed then rests on that loan.

Test: `TestAGiftOfSecondsAndEnergyStrandsNoLoan`.
