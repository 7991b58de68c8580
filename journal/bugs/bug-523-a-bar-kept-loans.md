# Bug 523: a borrower whose policy barred a partner kept its loans

A model that tested a desk's work found it on real processes. Returns and top-ups asked whether the nation would lend to their receiver, so a bar on that partner or satellite stopped them for good.

They now check only the mandates, and top-ups are marked as returns for the ledger too. It costs nothing. Test: `TestOnceAllIsQuietLoansAreHomeAndGiftsHaveStayed`.
