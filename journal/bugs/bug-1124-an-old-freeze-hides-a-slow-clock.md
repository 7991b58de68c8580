# Bug 1124: an old freeze hides a clock that is set back

**Found by** the simulator, in seed 7501835, one of the 20,000 from 7500000 on. It fails on ledger 43 too. It has not been shown on real processes.

**How it shows.** A satellite is frozen for 98 s, and its clock is then set right. Ten minutes later that clock is set back by 101 s. Three orders start 103 to 130 s late, where the simulator's speed allows 102, and `runs_once` breaks.
The first ends `time_unsure`. Two of them ran after a contact. None ran twice.

**Cause,** from reading. The owner's ceiling on the time advances with the satellite's uptime, which never makes up a freeze. `takeCeiling` (`onboard/time.go`) keeps the lowest bound, unless a segment was written later than that. So the ceiling may stay too low by about the freeze, and a clock that is as slow passes it.

**First thoughts, both wrong.** A second reading, of the seed's story, found two cases.

- The first order ran before any contact. On board, a freeze and then a right clock look just like a clock that was wrongly ahead, so to follow it back is right. No rule can help. The limits allow for this, and the check, which allows for a freeze only until the clock is right again, does not.
- The others ran after a contact. A segment shows a ceiling to be low only if the segment is younger than the freeze was long, and raises it only to when it was written. To take the next report's ceiling then would mend long freezes alone.
  For a short one the owner must tell the satellite that its uptime has lost time, which needs a new field in segments.

The check was not widened.

**Fix.** Something on board does show the freeze: the clock's step forward. Each lane keeps the time by that clock beside its ceiling (`ifFrozen`), and starts no order that is late by either.
Once the owner has answered a report from after the step, the ceiling becomes the lower of that clock and that report's. No new field was needed.

The first case, which is bug 1240, does look just like a clock that was wrongly ahead and is set right. But no promise says that an order must run then, and one says that none runs late. So the satellite asks for the time, and starts nothing for that owner meanwhile.

**Cost.** If a clock was wrongly set forward and then right, an owner's orders are `missed` until its next contact. A running satellite ignores leaps, so only stations can cause that.
A freeze that no step has made up still shows nowhere on board, which is a limit.

**Tests.** `TestAContactEndsTheDoubtOfAClockThatWentForwardAndBack`, bug 1240's, and `TestASatelliteThatWasOnceFrozenRunsNothingLateWhenItsClockIsSetBack`, which plays the second case on the computer alone. The seed has played another run since surveys stopped being committed, and is pinned.
