# 640: STAPI calls an order `rejected` that may have run

**Found by** a model that tested the clients, 3 runs of 3. After a restore, a retryable refusal reads as `no_record`, since a later attempt may be lost. STAPI still said `rejected`, and advised a new id.

**Cause.** The view's state was changed, and not its history, from which STAPI takes its statuses.

**Fix.** The history ends in that expiry too, and drops the advice. It costs nothing.

**Test.** `TestAnOldLedgerDoesNotSayThatARetryableRefusalNeverRan`.
