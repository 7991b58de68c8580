# Bug 521: a nation alone can't task a satellite that has restarted (open)

A model found it by comparing the limits with the brief, which says that a nation that is cut off keeps tasking alone.
A satellite that restarts runs nothing until five nations of seven have reached it. If they don't, the nation goes on granting there, and its orders are `missed`.

**Cause.** A satellite can't tell its own disk from an older one that lacks a revocation. So it waits in safe mode for enough nations to show that there was none.

**Why it is hard.** Take two runs. In one the disk is whole, and an honest nation calls. In the other the disk is from before a revocation, and the revoked nation calls.
The satellite has the same bytes in both, so it can't run the first nation's orders and refuse the second's. It would need a counter that can't go back with its disk.
That argument doesn't cover the ground, which could refuse or queue what it knows can't run. Neither has been tried.

`TestANationAloneGoesOnTaskingASatelliteThatRestarts` is expected to fail. `TestARevocationOutlivesTheSatellitesDisk` is the other run, and must go on passing.
