# Bug 710: a restored nation keeps a satellite in safe mode (open)

A model found it while settling [a contradiction in the manual](bug-537-documents-that-disagreed.md). A halted nation is promised to keep no satellite in safe mode, but the test of that gave the nation a new life first.

**Cause.** A restored ledger sends no segment at all (`Open`, `Answer`), since its lost entries may hold a ruling that the satellite has lost too.
A satellite that restarts, and has no majority without that nation, runs nobody's orders until the new life. Among seven, that takes two more nations out of reach.

**No fix has been tried.** Simply answering could let a revoked nation's commands run. A fix of [bug 521](bug-521-safe-mode-in-a-cut.md) may end this too.
So may adding rulings to the copy, which has only the nation's own votes. A ledger that had read it whole could then answer.

**Test.** `TestANationThatIsHaltedAfterARestoreKeepsNoSatelliteInSafeMode` is expected to fail. It passes if the nation has halted after a rollback instead. It has not been tried on real processes.
