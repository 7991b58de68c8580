# 653: `relist` in an old file, and a new charter key, undid confirmed changes

**Found by** a model that tested the operator's tools, 3 runs of 3. Partners listed a replaced key again, and `roster heard` passed.

**Cause.** A process never learned a chain that rivalled its own, and the leader signed a new charter key onto whichever chain it held. That one then outranked the other.

**Fix.** Before the new key signs, the leader calls every replica and station. If one has a rival, it fetches that, and waits until its own roster has changed all that the rival has. `roster heard` and the log say what is missing.
We had thought that this needs a new call. It doesn't: in a handshake, a process of any release sends its whole chain to one that says it has none.

| idea | why not |
|---|---|
| repeat the rival's changes at once | The rival may be a thief's, whose keys would then be listed under the new charter key |
| refuse while any rival is in sight | No fork would ever end |
| go by the heads alone | Any partner could claim a rival, and hold the new key up |

**Cost.** The new key signs up to 4 s later if a process is silent, and not at all while most nations are. A fork needs an administrator, and until then partners don't learn the addresses that only the nation's own roster has.
A rival that only silent processes have is still undone: waiting for all would let one dead station block the key.

**Tests.** `TestNothingIsSignedOntoARosterThatRivalsAConfirmedOne` and `TestARosterLacksWhatOnlyItsRivalHasChanged`.
