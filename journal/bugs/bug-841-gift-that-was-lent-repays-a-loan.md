# Bug 841: an unused gift that was lent on and came back is sent to its giver to repay a used loan

A model that checked a record of requests against the promises found it on real processes: `bench/bugs/841-gift-that-was-lent-repays-a-loan/run`.
An order on the gift got a final `no_energy`.

`Book.Repayable` took the third nation's return for a new, unused loan.
It now counts a partner's deeds as loans only as far as the nation owes that partner.

Test: `TestAGiftThatWasLentOnAndCameBackRepaysNoLoan`.
