# Bug 521: a nation alone can't task a satellite that has restarted (open)

A model found it by comparing the limits with the brief, which says that a nation that is cut off keeps tasking alone.
A satellite that restarts runs nothing until five nations of seven have reached it. If they didn't, the nation went on granting there, and its orders were `missed`.

**Cause.** A satellite can't tell its own disk from an older one that lacks a revocation. So it waits in safe mode for enough nations to show that there was none.

## Why no satellite can go on alone
Take two runs. In one the disk is whole, and a nation that is cut off calls. In the other that nation has been revoked, the satellite has known it, and its disk is from before then.
`TestARestartedSatelliteCannotTellACutFromALostRevocation` makes both, and finds the same bytes on the disk and in the segment. So the satellite runs both orders or neither.
To run both brings a revoked grant back, which the brief forbids.

**Tried:** a satellite that finds a disk skips safe mode. `TestANationAloneGoesOnTaskingASatelliteThatRestarts` then passed, and in the test above the revoked nation's order ran.
`TestARevocationOutlivesTheSatellitesDisk` didn't notice, since it empties the disk.

Three more ways were thought through, and not built. A mark of a clean stop is in a copy of the disk too. A counter in a second file goes back with a snapshot of the machine.
And a disk that was written a moment ago, by the clock, may still lack what came in that moment. It would take hardware whose counter can't go back.

## The ground no longer grants what it knows can't run
A satellite that has heard an owner, and is still in safe mode when a contact next ends or begins, says so in its reports. It reports the end until the owner has echoed that.
- At first the owner grants no window before the next contact over a partner's station.
- If a report still says safe mode after as many partners as it needs have had a contact, the owner grants nothing there.

Such an order is refused `safe_mode`, which may be tried again, or queued. To refuse everything from the first report on would be simpler.
But when one nation is cut off, the other six end safe mode at their next contact, and that nation would refuse its own quota for hours, until its own next one.

**Cost.** If the report of the end is lost, or a cut keeps it away, the refusals go on until the nation's next contact.

**Tests.** `ledger/readiness_test.go`. The auditor and the outside check fail a `safe_mode` refusal that the satellite's log doesn't bear out.

**What is left.** The nation can't task that satellite meanwhile, and what it granted before it knew is `missed`. `TestANationAloneGoesOnTaskingASatelliteThatRestarts` is still expected to fail.
