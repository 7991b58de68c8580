# 653: `relist` in an old file, and a new charter key, undo confirmed changes

**Open.** **Found by** a model that tested the operator's tools, 3 runs of 3. Partners listed a replaced key again, and `roster heard` passed.

**Cause.** A process never learns a chain that rivals its own, and the leader signs a new charter key onto whichever chain it holds. That one then outranks the other.

**Not tried yet.** Refusing to sign while a rival is in sight would leave no way to end a fork. The leader should fetch the rival and repeat its changes first, which needs a new call.

**Test.** `TestNothingIsSignedOntoARosterThatRivalsAConfirmedOne` is expected to fail.
