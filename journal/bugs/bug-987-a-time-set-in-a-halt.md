# Bug 987: a time that is set during a halt halts the newer disks

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it showed.** If the time was set during a halt, and a satellite heard of it, putting the newer disks back no longer ended the halt.
The same held for a setting that old disks took before they had heard a station.

**Cause.** A setting of the time begins an era, and a halted ledger still answers satellites. A ledger that is shown an era which it lacks takes itself for an old copy.

**Fix.** A halted ledger's segments name the last era that most stations are known to have (`withholdEra`). They still give the right time, and a satellite sets its clock back by the owners' ceilings, which have no era.

The old era's number alone is not enough. The satellite then still takes that era's commands, and would believe the new era's word on its earlier boots: with that left in, an order ran twice.
So such a segment says of earlier boots what the old era would have said.

**Not taken.** To answer no satellite would keep it in safe mode, as in bug 710. To let the newer disks adopt the era would hide a real rollback.

**Tests.** `TestATimeThatWasSetInAHaltDoesNotHaltTheNewerDisks`, `TestATimeThatWasSetJustBeforeAHaltDoesNotHaltTheNewerDisks`, `TestASegmentFromBeforeAHaltedNationSetItsTimeRunsNothingTwice` and `TestAHaltedNationStillNamesAnEraThatItsStationsHave`.
