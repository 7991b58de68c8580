# Bug 771: a pilot's reinstatement dropped its stand-in's blackout, and brought back one that nobody could lift

A model that tested the core found it, 3 runs of 3. An order ran during a burn that the stand-in had announced, and another expired in the pilot's old blackout.

**Cause.** Only the present pilot's list counted, and only that nation could change its list.

**Fix.** A nation's list now counts if it has its mandate there, and every nation before it in line has at some time been revoked there (`pilot.Closers`). That depends only on the rulings, so ledgers and satellites agree in whatever order they hear.
Only the present pilot closes a satellite, but any nation lifts what it has announced, even while it is revoked.

To drop a pilot's blackouts at its revocation would lose true ones after every stolen key. To have the returning pilot take the stand-in's list over would leave the satellite open until it had heard that list and carried it up.

**Cost.** A former stand-in that lies can close the satellite until it too is revoked there, which is [bug 885](bug-885-a-former-stand-in-closes.md). A revoked pilot's lift reaches the satellite only at its first contact after the reinstatement, and orders before that expire.
Voters are not told of blackouts that will count again, and those are not listed meanwhile. The runbook has the pilot lift them first.

**Test.** `TestAReinstatedPilotEndsNoBlackoutOfItsStandIn`.
