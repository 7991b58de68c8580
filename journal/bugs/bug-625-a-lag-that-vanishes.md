# 625: a restart ends the alert for a stale partner

**Found by** a model that tested the operator's tools, once.

**Cause.** `boreal_feed_lag_seconds` was left out for a partner that had not been heard since the start.

**Fix.** It is infinite then. It costs nothing.

**Test.** `TestAPartnerThatWasNeverHeardCountsAsStale`.
