# Bug 776: after a gift, a reserve withheld an idle loan from its lender

A model that tested the core found it on real processes.

The reserve took all budget up to the charter's share for the nation's own. It now goes by `Book.Owned`, as returns do. That costs nothing.

Test: `TestAfterAGiftAReserveWithholdsNoIdleLoanFromItsLender`.
