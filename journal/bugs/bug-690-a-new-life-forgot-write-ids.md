# 690: a new life forgot the ids of writes

**Found by** a model that tried to break the fixes before their release, 3 runs of 3. A late copy of an opening lifted a later blackout.

**Cause.** The copy at the stations had a write's effect, and not its id. We had assumed that a recovery revokes every token, but only a restore does.

**Fix.** The copy has the ids too. That costs about 70 bytes a write.

**Test.** `TestALateCopyOfAWriteChangesNothingInANewLife`.
