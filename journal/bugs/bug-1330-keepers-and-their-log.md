# Bugs 1330 to 1334: the set of keepers, and the log that they hold

**Found by** a model that [tested](../breaking-the-keepers.md) the keepers' changes, which it had not written. It made the fixes. None of these was in a release.

## Bug 1330

A ledger that had only the charter took nine empty stations for all there are, and went on as a new nation.

**How it shows.** A nation has eleven stations, and the last two are most of its keepers. The replicas and the first nine lose their disks, and it is founded again while those two are silent.
It counts its start as checked, so it would grant a confirmed order's window again. A recovery counts its readings the same way. A partner within reach would halt it.

**Cause.** A start that finds too few whole stations goes on once it has heard all that could hold a confirmed change. With no set that was the first nine, as before there were sets.
But a ledger with no set can't know that the nation never had one. `spec/keepers.pml` plants this very mistake, as `ALL_KEEPERS`.

**Fix.** It is every station, with or without a set (`Set.Quorum`). The manual already said so.

**Cost.** A nation of over nine stations is founded only once all have answered. **Left.** A keeper that only a lost roster lists is unknown until a station or partner passes that roster on.

**Test.** `TestFoundingAgainHearsTheKeepersBeyondTheFirstNine`.

## Bug 1331

The log and its base filled a keeper's disk, and so stopped the orders.

**How it shows.** The copy has three quarters of a keeper's disk, and the nation is upgraded from 39a8fefa. The base takes the rest, and the 15th order after that gets 503 for good.
That base was a third of the copy's size, and a keeper can hold several. A spare that stands in is sent a base in turn. Nothing guarded a replica's disk against its own base, or a verification, either.

**Fix.** Package `headroom`. Neither a piece, a base nor a verification takes the last 1 GiB of a disk, and a keeper refuses a base of which not all would fit.
The copy goes on growing, so a station with under 640 MiB free deletes its log and base. After a refusal the leader rests for a minute, since a try can cost a whole backup.

| option | why not |
|---|---|
| Only ask for larger disks | An upgrade would stop a nation that had followed the last release's manual. |
| Refuse, but never delete | The copy would run into a former keeper's base, which is called no more. |

**Cost.** With under 1 GiB free, `boreal keepers verify` fails, and so does a drill, which ends with it. **Left.** A replica doesn't delete its own base as its ledger grows.

**Tests.** `TestAKeeperLeavesTheLastOfItsDiskToTheCopy` and `TestNeitherABaseNorAVerificationFillsAReplicasDisk`. The script is `bench/bugs/1331-the-log-fills-a-keeper/run`.

## Bug 1332

An empty or old ledger replaced its keepers' base and log with its own, just before it halted.

**How it shows.** A nation is founded again while its keepers are paused for 6 s. All three then lost their base. No order is lost, since a recovery reads only the copy. But the base was all that was left of the whole ledger.

**Cause.** Only a halt stopped the sending, and a start waits 2 s at most for silent keepers. Their first answers then reach the check and the sender at once.

**Fix.** Before a leader begins another run at a keeper that has one, it reads a quorum afresh, as it does before a 404. That also covers a snapshot of running machines, which was not staged.

**Test.** `TestALedgerThatMayBeOldReplacesNothingAtAKeeper`. The script is `bench/bugs/1332-an-empty-ledger-replaces-the-base/run`.

## Bug 1333

`boreal keepers verify` said "the backup is cut short" of a sound keeper, if that replaced its base during the reading.

**Fix.** After a failure it asks the keeper whether it still has that base. If not, it begins again, or after 30 s says that no keeper is level, which is worth a retry.

**Test.** `TestAVerificationBeginsAgainIfItsBaseIsReplaced`.

## Bug 1334

Just after a new life, `boreal keepers verify` said that a keeper's log gives another ledger, which reads as a fault of the rules or of a disk.

**Cause.** The keeper still had the former life's log, which used the same indexes. The verification compared records, and not first the digests that name a history.

**Fix.** A keeper of another history is not level, so the verification tries again. "Another ledger" now means that the same log gave other records.

**Test.** `TestAKeeperOfAnotherHistoryIsNotLevelAndNoSignOfDamage`. `bench/bugs/lib/swaps_fuzz.py` found it, with seed 3.
