# Bug 584: an order is granted on a loan that is only promised (open)

A model that judged a drill by the brief found 1 such order in 76,637. It was answered 201, 15 ms into a cut, and expired `loan_unconfirmed`.
The brief says that a partitioned owner's orders beyond its quota are refused or queued, never granted.

**Cause.** [Earmarks](../earmarks.md) save half a round trip by granting before the lender's deed counts (`grantOnPromise`). A cut in that time keeps the deed away, and the order can't go up without it.
With a lying lender such an order can also overlap another nation's.

**No fix has been tried.** Granting only once the deed counts would end it, for half a round trip on each borrowed grant. That changes the protocol of lending, and earlier releases' earmarks must still be honoured.

`TestNoOrderIsGrantedOnQuotaThatACutCanStillKeepAway` is expected to fail.
