# Bug 793: a lender kept its floor on a satellite that it listed as silent

A model that tested loans found it on real processes, 2 runs of 2. With one of two relays dead, a partner borrowed all of the other, and the lender could task nothing in a cut.

**Cause.** The floor heeded lanes, contacts and blackouts, but not `Silent`.

**Fix.** A loan must leave two counts above the floor: that of all satellites, as before, and that of the satellites that answer, against the share of those alone (`ownRoom`).
So the floor is never lower than it was, and if all are silent it is just what it was.

**Rejected.** To count nothing as kept on a silent satellite would bar every loan while the lender's own antennas fail. To leave silent ones out of the one count would let the floor shrink to nothing with them.

**Cost.** Silence is not published, so partners' offers and the auditor's `needless` go by the first count alone. An offer may say `borrow` where the lender then refuses, but never `none` where it would lend.
A refusal rests on the lender's own quote, which has both counts. What was lent before a satellite fell silent stays lent.

**Test.** `TestASilentSatelliteGivesNoRoomTowardsTheFloor` fails without the fix. `bench/bugs/793-floor-on-a-dead-satellite` is the case on real processes.
