# Bug 944: another operator's TLE failed a whole catalogue

A model that tried files of orbits found it on real processes, in 2 runs of 2.

**How it showed.** `boreal orbits load` loaded nothing from a file in which one object, not of the fleet, had SGP4-XP elements.

**Cause.** TLEs were judged before they were matched with the fleet. The fix of bug 534 changed that only for OMMs.

**Fix.** A TLE whose lines are whole spoils only its own entry. One that fails its checksum still fails the file, since its number may be a damaged one of the fleet's.

**Test.** `TestAWholeTLEOfAnotherTheorySpoilsOnlyItsOwnEntry`.

The script is `bench/bugs/944-foreign-tle-fails-a-catalogue`.
