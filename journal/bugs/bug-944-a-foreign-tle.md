# Bug 944: another operator's TLE failed a whole catalogue

A model that tried files of orbits found it on real processes, in 2 runs of 2.

**How it showed.** `boreal orbits load` loaded nothing from a file in which one object, not of the fleet, had SGP4-XP elements.

**Cause.** TLEs are judged before they are matched with the fleet. The fix of bug 534 changed that only for OMMs.

The script is `bench/bugs/944-foreign-tle-fails-a-catalogue`.
