# Bug 773: a lender kept its floor on seconds after a retirement

A model that tested the core found it on real processes, 3 runs of 3.

The floor counted the whole of the hour in which a satellite retires, and a reserve lay in that hour's last seconds. Both now end at the retirement. That costs nothing.

Test: `TestNoFloorOrReserveIsKeptAfterARetirement`.
