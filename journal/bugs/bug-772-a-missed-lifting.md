# Bug 772: a nation that had missed a lifting refused its own quota for good

A model that tested the core found it, 3 runs of 3. During a nation's cut or restart, a satellite was opened and its revocation on another lifted. Orders on both got final refusals, though they asked to be queued.

**Cause.** As in bug 633, the ledger trusted its news however old.

**Fix.** `blackout` and `station_outage` may be tried again, or queued, while the ledger is behind with the log of the nation that announced them. So may `revoked`, by the rule of bug 633.
A ledger that has had no leader is behind with all, until a tick says otherwise.

**Cost.** In a cut, those refusals are retryable even if nothing has been lifted, and a revocation ends queued orders only once the news is current.
A cut takes some seconds to notice, and a refusal in that time is still final.

**Test.** `TestNoRefusalIsFinalForWhatMayHaveBeenLiftedUnheard`.
