# Bug 1124: an old freeze hides a clock that is set back (open)

**Found by** the simulator, in seed 7501835, one of the 20,000 from 7500000 on. It fails on ledger 43 too. It has not been shown on real processes.

**How it shows.** A satellite is frozen for 98 s, and its clock is then set right. Ten minutes later that clock is set back by 101 s. Three orders start 103 to 130 s late, where the simulator's speed allows 102, and `runs_once` breaks.
The first ends `time_unsure`. Two of them ran after a contact. None ran twice.

**Cause,** from reading. The owner's ceiling on the time advances with the satellite's uptime, which never makes up a freeze. `takeCeiling` (`onboard/time.go`) keeps the lowest bound, unless a segment was written later than that. So the ceiling may stay too low by about the freeze, and a clock that is as slow passes it.

**Left to try.** No fix was tried. It changes the rules of time on board, and there was no time to test that. The check was not widened: it allows for a freeze only until the clock is right again.

**Expected to fail.** `TestASatelliteThatWasOnceFrozenRunsNothingLateWhenItsClockIsSetBack`.
