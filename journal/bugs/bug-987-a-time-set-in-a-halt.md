# Bug 987: a time that is set during a halt halts the newer disks (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** If the time is set during a halt, and a satellite hears of it, putting the newer disks back no longer ends the halt. The nation needs a new life.

**Cause.** A setting of the time begins an era, and a halted ledger still answers satellites. A ledger that is shown an era which it lacks takes itself for an old copy.

**Why it is no limit.** That setting was never confirmed, so the newer disks lack nothing that was.

**Left to try.** No fix was tried. A halted ledger could keep such an era from satellites, but then can't set a satellite's clock right.

**Expected to fail.** `TestATimeThatWasSetInAHaltDoesNotHaltTheNewerDisks`.
