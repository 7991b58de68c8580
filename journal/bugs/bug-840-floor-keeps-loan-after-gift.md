# Bug 840: a nation at its floor keeps an idle loan from a partner to which it had made a gift

A model that checked a record of requests against the promises found it on real processes: `bench/bugs/840-floor-keeps-loan-after-gift/run`.
The lender got a final `no_energy` for what it owned.

`Book.Net` set the loan against the earlier gift, so the floor counted it as the nation's own share.
`Book.Position` replaces it, and keeps gifts and loans apart. The floor, the reserve and returns all go by it.

Test: `TestAFloorKeepsNoLoanFromTheReceiverOfAGift`.
