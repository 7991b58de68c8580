# 644: a retired satellite raises its alarm for good

**Found by** a model that tested the clients, 4 runs of 4.

**Cause.** Only the ledger's list of silent satellites left retired ones out, and the status asked about each by itself.

**Fix.** `Silent` itself is false after a retirement. It costs nothing.

**Test.** `TestARetiredSatelliteIsNotSilent`.
