# Bug 1010: a pilot's new key revives a lifted blackout at a nation that is cut off

**Found by** a model that tested the fix of [bug 812](bug-810-what-the-fixes-of-blackouts-broke.md), in 2 runs of 2.

**How it shows.** A cut-off nation hears of a lift from the satellite, and grants an order there. The pilot then gets a new key.
The nation lists the blackout again, and its order expires as `blackout`, though the satellite is open. Without the new key the order stands.

**Cause.** `newerAboard` takes a reported list only if its mandate is the one that the ledger knows as current. The next report names a later one, so `inForce` goes back to the list in the log.

**Script.** `bench/bugs/1010-new-key-revives-a-lifted-blackout/run`.

**Fix.** A reported list counts unless its mandate has been both revoked and replaced, when it may be a thief's. `TestAPilotsNewKeyRevivesNoBlackoutThatItsSatelliteHasReportedLifted` fails without that. It has the ruling come first, and the script the report.
