# 656: a station that failed to save its rosters takes a replaced key again

**Found by** a model that tested the operator's tools, 3 runs of 3. `roster heard` passed, and after a restart the station gave the nation's copy to a replaced key.

**Cause.** A failed save was only logged, and handshakes went by memory.

**Fix.** The save is tried again each second. Until it works, handshakes name the rosters that are on the disk, so `roster heard` fails. It costs nothing on a sound disk.

**Test.** `TestARosterThatCouldNotBeSavedIsNotConfirmedUntilItIs`.
