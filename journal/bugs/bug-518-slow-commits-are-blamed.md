# Bug 518: `cutoff_too_close` with no fault, and a slow refusal

A model that checked the promises saw both on busy cores, in the scenarios `away` and `change-key`, seed 90117. The refusal, a `partner_unreachable`, took 6.4 s where 2 are promised.

**Cause of the first.** One commit of over 100 ms lengthened every grant's notice for up to 4 s, however quick the next ones were (`ration.delay`).
An order that needed the difference was told that commits are too slow "just now".

**Fix.** A lone stall is forgotten once commits have been quick for a second. To forget every stall so soon would trade such refusals for grants that miss their cutoffs on a disk that stalls every few seconds.
So a second stall within a minute is remembered as before.

**Cost.** A stall that comes 1 to 4 s after a lone one now finds grants with the usual notice, as the first did.

**Tests.** `TestOneSlowCommitIsNotBlamedAfterASecondOfQuickOnes`, `TestADiskThatStallsAgainIsNotTrustedAfterASecond`.

The slow refusal has no known cause, and no test, so it is among [the leads](leads.md).
Both scenarios were replayed once on three cores, and held. That shows little: the machine stalled for 87% and 50% of those runs, and the check of slow refusals judged none.
