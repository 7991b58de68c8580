# Who goes on alone

## The problem

A nation can now be recovered from its keepers, under the same mandate. Its replicas, the centre, could also remove dead keepers until they had a quorum again.
Neither side can tell the other's death from a cut. So during one, both could go on, and grant one window and serial twice. A review of the design found that before either was built.

## Options

| option | verdict |
|---|---|
| The operator attests that the other side is dead | A wrong word splits the mandate, and a cut is just when the word is wrong. |
| Both may, after a lease | A lease says when one side has stopped, and not which of two may start. |
| The nation chooses beforehand, and the other side needs the partners' vote | Built. |

We found no safe way to have both. One case does: **a minority of the keepers can be given new machines with no quorum.** An empty machine is filled only once all keepers, or a whole majority, have answered, and one of those is in any recovery's quorum. So a nation of two stations can still replace a dead one.

## The centre's way on

| option | verdict |
|---|---|
| A new life | Its open orders expire. |
| The centre records a fresh key. Once partners have granted that, it may drop keepers | An operator can copy the key to the recovered site, and both go on. And any copy of the centre's disks could drop keepers for the rest of that mandate, which would bar recoveries again. |
| A new field in the motion | Partners of wire 13 refuse it. |
| The motion's reason names the site and its new keepers | Built. It is text that a program reads, which is ugly. But every release carries it, and the voters see what they vote for. |

The ruling itself changes the set, so no disk is ever free, and a recovery is possible again at once. A site whose number the reason doesn't name halts. A recovery clears the number that it inherits.
With the gate shut the nation's own vote doesn't leave it, so each partner proposes the motion. Among two nations the centre counts both votes itself.

## Removals with a quorum

To hear a quorum is not enough: two copies of a centre could each drop another keeper, and the only keeper would not know that it had gone. So a notice to the keeper is committed and becomes safe first.
The drop now shares the removal's commit, since a crash between the two would have left a nation of two keepers in need of a vote.

## What the model found

`spec/alone.pml` has ten planted mistakes. It showed three faults of our first design:

- `FORGETS_NOTICE`. Of two keepers, A is removed, and a site is recovered from B. Old disks from just before the removal move B, as a minority, and go on with A. So a keeper that has had notice counts among the moved.
- `FORGETS_REMOVAL`. Of three, A is dropped, which is not yet safe. A site is recovered from A and C. The centre moves C, as a minority of two. So the shortcut waits until a removal is safe.
- Old disks that reach only a moved keeper's former machine go on too. That is no mistake of a rule, and stays as a limit.

It is small: three keepers with three entries, two with four, and one with five. Three with four entries did not end in five minutes. It has no joint sets, and its rival recovers in one step.

Two cases were missed until we read the manual again, and are not in the model. A new life that accepts a loss would have needed a second vote to remove its dead keepers. A new nation, which waits for every station, could not have removed one that had never run.
