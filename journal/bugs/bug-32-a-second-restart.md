# Bug 32: with one replica dead, restarting a second stopped the nation

## How it showed
In the scenario `second-restart`, two replicas of three ran on sound disks and gave no answer for 19 s or more, until an operator vouched.

## Cause
An old disk looks like a good one, so a starting replica waits for the word of both others.

## Fix
**A clean restart is fixed** (`replica/leave.go`). Once a replica has stopped writing, it asks its siblings for a token and saves it [if just one offers one](bug-193-a-word-for-a-copy.md). The holder keeps it only
in memory, and spends it at the next start that it hears of. If that start shows the token, the holder's answer is enough. Every other start needs the holder's answer too, so
a copy of the stopped disk is good only until the replica has next started. A mark on the disk alone would not do, since a copy has it too.

**A crash stays open,** and we think that it must. Take A and B at work, with C silent. A stands still for a while, and then B starts and asks it, with C still silent.
- In one run C was dead throughout, and B's disk is sound.
- In the other C was only cut off. It came back while A stood still, B and C saved orders, and then B's disk was rolled back.

A and B see the same in both, and serving in the second loses confirmed orders. Removing a long-silent C from the voters would rule the second run out, but only by forbidding B and C to
serve without A. That stops a running majority with sound disks after a cut and one death, so it moves the fault. A clean stop escapes the argument because A hears of it.

The argument assumes that a crash leaves B nothing but its disk, as a power cut does. If only the process dies, its machine's memory could keep a count of its saves, which an old disk would not match.
We built that, as a note outside the disk that each save renewed: the start's nonce, the history, the vote and the log's end. A start whose disk matched the note needed only
one sibling, which had to have heard of no start since that one. A crash with one replica dead then stopped nothing, and a disk that was rolled back on that machine still waited.

**But it lost a confirmed order.** B's process crashed, and its disk was copied to another machine. With A cut off, an operator truly vouched for it there, and B and C saved an order. Then the first machine started B again,
and A took its disk for current (`TestTheDiskThatAReplicaCrashedWithCanBeAnOldDisk` plays this, and holds without the note). Neither A nor that machine can tell this from a plain crash.
A clean stop escapes because its disk names the one holder, and no word is taken while that is silent. The same rule for every running replica would refuse the word in just the crashes for which it exists, if the holder is among the dead.
So the note was not kept. Moving a disk is rare, but the bug costs availability only.

## Tests
`TestACleanRestartNeedsNoAnswerFromTheDead` fails without the fix. `TestACopyOfACleanlyStoppedDiskIsAnOldDisk` fails if a token isn't spent, and
`TestATokenEndsWhenItsReplicaIsHeardAtWork` if it outlives a start on an operator's word. `spec/rejoin.pml` has the token as `CLEAN_STOP`, and finds two leaders in a term if it can be used twice.
The scenario `clean-restart` is new. `TestAReplicaRestartsWhileAnotherIsLongDead` is the crash, and is expected to fail; so is `second-restart`, which kills.

## Cost
A stop takes one more round trip and fsync, or up to 0.9 s more if no sibling answers. The replicas have a new call, which an older one refuses harmlessly.
The token is lost if its holder restarts meanwhile, or if the next start fails before it stops cleanly. The replica then waits as before. Groups of five have no tokens, and [wait if two are dead](bug-174-a-clean-restart-among-five.md).

An operator's word is refused for a disk whose token's holder is silent. So if a replica stops cleanly, and its holder is lost before it starts again,
the holder must be started, with an empty disk if need be. A word used to be enough for that.

## Review
**The fix could lose confirmed orders.** B stopped with A's token, and started on a true word while A was cut off. B and C saved an order. Then B came back with a copy of the stopped disk,
and A accepted it (`TestNoWordLetsAReplicaSlipPastItsTokensHolder`). A and B see the same there as in a clean restart, so only refusing the word helps, short of trusting clocks.
The disk now names the holder, and drops the token once that has answered (`TestASpentTokenBarsNoWord`, `TestAReplicaGoesOnOnceItsTokensDeadHolderIsReplaced`).

`TestATokenEndsWhenItsReplicaIsHeardAtWork` relied on the word that is now refused. It now vouches for a disk from just before the stop, and still fails without the rule that it tests.
Late and repeated calls, two holders and a holder's restart were read through, and showed nothing. The model still has no operator.

A second review checked that change. The old test needed a word that loses orders, so it was wrong. The new one ends with the same demand, and fails when the rule is taken out of `fence.go`.
We read through a holder that is dead, empty or moved, and a stop of all three. Starting the holder with an empty disk is a way on in each. That needs its key, of which `docs/deploy.md` has a copy kept.
