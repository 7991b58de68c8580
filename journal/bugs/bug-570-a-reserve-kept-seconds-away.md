# Bug 570: a lender with a reserve never got its seconds back

A model that tested quota found it on real processes. Seconds alone don't go back to a lender that has no budget to use them. That was judged by its budget above its cushion and reserve, which are just what it keeps for its own orders.

It is now judged by all its free budget. The cost is some more deeds. Test: `TestOnceAllIsQuietLoansAreHomeAndGiftsHaveStayed`.
