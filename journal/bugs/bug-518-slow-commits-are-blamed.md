# Bug 518: `cutoff_too_close` with no fault, and a slow refusal (open)

A model that checked the promises saw both on busy cores, in the scenarios `away` and `change-key`, seed 90117. The refusal, a `partner_unreachable`, took 6.4 s where 2 are promised.

**Cause of the first.** One commit of over 100 ms lengthens every grant's notice for up to 4 s, however quick the next ones are (`ration.delay`).
An order that needs the difference is told that commits are too slow "just now". It may be tried again.

**No fix has been tried.** Forgetting a slow commit sooner would trade such refusals for grants that miss their cutoffs when the disk stalls again. The order could instead wait while its cutoff allows.

`TestOneSlowCommitIsNotBlamedAfterASecondOfQuickOnes` is expected to fail. The slow refusal has no known cause, and no test.
Both scenarios were replayed once on three cores, and held. That shows little: the machine stalled for 87% and 50% of those runs, and the check of slow refusals judged none.
