# Which copying rules stay

**The question.** The keepers now [hold the log](keepers-hold-the-log.md), and a recovery needs no rule for any one feature. Can the copy's rules go? We read each of them, and asked which loss needs it.

**Nearly all stay,** because a new life reads only the copy. Four losses still end in one:

| loss | why the log won't do |
|---|---|
| Most keepers and the replicas | Spares and partners have only the copy. A minority's log may be of any age |
| The nation chose its centre | It may have gone on without its keepers |
| A stolen key | The thief can seal a base. The copy's records are checked one by one, and a base is taken whole |
| No base has crossed, as after the upgrade from ledger 44 | The copy is all that there is |

| rules | where, in `rules/ledger` | why they stay |
|---|---|---|
| The log of changes and its heads | `copy.go` | The gate, the check of a start and a recovery's own test all go by those heads |
| Pieces, and taking their records | `copy.go`, `flight.go`, `campaigns.go` | They are all that a life from empty disks has |
| Sending settings and open orders daily, and history to a new station | `settings.go`, `recopy.go` | Holders drop old pieces, and a base can't be read in their place |
| Merging two branches | `branches.go`, `lineage.go` | Stations that go back with the replicas hide a rollback from the log too |
| Merging what is read late | `settings.go`, `life.go` | A life begins on a quorum, or at a loss, and holders return afterwards |
| Orders that a halted ledger can't vouch for | `unconfirmed.go` | Old disks answer desks until somebody runs a recovery |
| The end of a folder or a backup | `unproven.go`, `unproven_settings.go` | Those are restored just when the keepers are lost |
| Earlier releases' records | `upgrade.go`, `ledger42.go` | What ledgers 40 to 44 stored must open |

**Deleted:** the migration to ledger 43 planned to send all history again, and the one to 44, which always follows it, made the same plan.

**What would let more go.** A new life could begin from the best base and log that any holder has, and spares and partners could hold those too. That would end pieces, the daily sending and most merging.
It would lose what only a second branch or a late holder has, would cost each partner a whole base, and needs an answer to a thief's base. We did not build it.
