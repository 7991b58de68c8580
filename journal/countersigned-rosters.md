# A replica countersigns each roster

## The problem
A roster bore only the charter key. With that key alone a thief could shut a nation out of the Accord, or retire its stations. It could also get in: a replica that had been out
of touch for three seconds believed any roster of its own nation, and would take the thief's processes for its siblings. That is a way to wrong answers and lost orders.

`spec/roster.pml` said that this couldn't happen. Its first review found that it models a replica which *never* believes a stranger. The code's exception was its planted bug `TRUSTS_OWN`, three seconds late.
It also has one replica a nation, no stations, no lost disks and no pacing, and it lets the old key sign after the ruling without asking whether that harms anyone.
What it does show holds: ranks never fall, and nations that know none of each other's keys meet again.

## The options
| option | why not |
|---|---|
| Drop the exception. | A replica with an empty disk, whose siblings' keys are both new, would wait for an operator. So would such a station. |
| Make it only for an empty disk. | The thief waits for one. |
| A secret of the group, kept in the ledger. | Backups have it, and so does the thief of any replica, for ever. |
| A majority of replicas countersigns. | It would also stop the thief of a whole machine. But that one is in the Raft group until its key is replaced, and can do worse. It needs a new exchange among replicas. |
| **The replica that makes a roster countersigns it.** | Chosen. |

A roster keeps the countersignatures that changed keys, about 220 bytes each, so a process can follow them from any keys that it knows. Every process applies the rule, and not only the nation's own.
So the charter key alone now changes nothing anywhere. A stolen machine's keys change nothing for those who have heard that its replica key is replaced, which needs no vote.

- **The first roster under a new charter key needs none.** A thief with both keys can have led some partners down a chain of its own, and the vote must be able to end that. A nation that has lost every machine needs it too.
- **A replaced charter key signs no more.** Such rosters used to count until the nation signed again. Now nobody sends or believes one.
- **A nation of one replica is exempt.** After one mistyped key it would have nobody to countersign. It has no siblings to pose as.
- **Only briefs are judged so.** A ledger takes what its own endpoint has, and an export is the operator's choice. Judged by what each holds, the same rosters would give replicas different ledgers.

`spec/countersign.pml` has the lost disk, the stolen replica key and replayed countersignatures. It holds in 73,530 states, and fails without each of five rules. It was written just after the code, by the same hand.
`TestACharterKeyAloneNamesNoReplica` and `TestAReplacedCharterKeySignsNoMoreRosters` fail without the rule. The thief in `TestARosterUnderAStolenCharterKeyEndsWithThatKey` now has a replica's key too, or it would achieve nothing. Its checks are the same.

## What is left
A thief's roster from before the ruling stands until the nation signs again. We thought of shutting out all of a nation's processes meanwhile, but then each honest change of key would cut the nation off for a moment.
