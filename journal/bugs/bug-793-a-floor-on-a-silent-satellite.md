# Bug 793: a lender keeps its floor on a satellite that it lists as silent

**Open.** A model that tested loans found it on real processes, 2 runs of 2.

**Cause.** `aloneFromS` heeds lanes and contacts, but not `Silent`.

**Not tried yet.** One line there would do for the lender. But partners and the auditor work out a floor from what its lender has published, and silence is not published. Their offers and refusals would no longer match the lender's.

**Test.** `TestASilentSatelliteGivesNoRoomTowardsTheFloor` is expected to fail.
