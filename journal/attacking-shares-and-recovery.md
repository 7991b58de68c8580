# Attacking shares and recovery

Someone who wrote none of it attacked [recovery](a-new-life.md), the giving of shares, [countersigned rosters](countersigned-rosters.md), the stages in which a replica applies its log,
and the changes that made borrowing quicker. We looked for schedules that overlap two honest grants, run an order twice, lose an acknowledged one, give a wrong answer,
or let a partner, a station or a thief stop a nation. The models were attacked before most of the code was written, and the mends were read again afterwards.

## Recovery

| what we found | how we knew | what became of it |
|---|---|---|
| **Two honest grants could overlap.** A partner votes that it has no deed of the former life, is cut off with the old site, and borrows from it. The new life thaws that hour. | The model excused just this case. Without the excuse, Spin found it in 22 steps. | A partner that has the ruling takes no such deed until it has the certificate. Mending the model showed a second way, through a deed that came ahead of its log. Both are planted bugs now. |
| **An old replica that had never stopped could join the new group,** and after a second recovery could win its election. Only a starting replica compared origins. | Reading. | Every Raft message and snapshot of another origin is dropped. |
| **A dormant ledger took part in ballots and votes.** It had forgotten its locks, and its empty inventory counted towards voiding honest deeds. | Reading. | It abstains, unless every nation is needed. |
| **A second new life dated its fence by the first one's,** and so could thaw an hour in which an old order still ran. | Reading. | `TestASecondNewLifeDatesItsOwnFence`. |
| **A new life could give away a share** of hours that its lost tail had granted or lent. | Reading. | `TestANewLifeGivesNoShareThatItsFormerLifeMayHaveUsed`. |
| **A vote that was signed twice counted as clean,** so the thief of one voter's key could thaw every hour. | Reading. | `TestAVoteThatWasSignedTwiceThawsNothing`. |
| **A new life from nothing cost its partners orders,** since it planned its stations' contacts afresh. | On the reference fleet 195 of the present hour's 227 contacts moved. | [It asks its stations what they expect.](inheriting-contacts.md) |
| **One lying proposer could end all later recoveries of a nation.** A text that replaces a key names the next mandate, which signers aren't shown. After mandate 2³¹ − 1 no motion is well formed. | `TestAProposerCannotUseUpANationsMandates` failed. | No nation signs a text that skips more than a thousand. |

## Shares

We found no schedule without a thief that overlaps two grants.

- **A revocation didn't stop a pledge.** The true ledger may refuse to pledge a gift that a quorum has signed, because it has since lent those hours. A thief could pledge it for two months, even once revoked,
  and so unfund every loan of those hours at once. Partners now pass over the pledge of a key that has no mandate, unless the gift may have carried already. The model has the case as `TRUSTS_REVOKED`.
- **A giver could stay bound for ever** by a pledge that was too old to carry. An empty ruling now ends it, and the list of amendments says so.
- **"No vote takes quota" rests on the signers.** A quorum can replace a cut-off nation's key with one of its own, and then give that nation's share away. No rule can tell that from a recovery, so the documents say it.

## Stations

**A thief's bookings outlasted its key.** A station keeps the booking with the highest version, and had just begun to do the same for timetables. So the thief of one replica's key could
send the highest there are, for every contact within the horizon, and replacing the key cured nothing. A station that hears of a replaced key now forgets that nation's versions, and has it send all again (`TestAThiefsVersionsEndWithItsKey`).
Only that nation's line is cut, or any partner could disturb every owner by replacing its own keys.

## What held

- **Applying in stages.** A decision reads the last one's writes from its buffer. Every scan, deleted range and view of the disk commits that buffer first. We found no order of the stages in which a read is stale.
- **Countersigned rosters.** We found no way in with a charter key alone, but for the first roster under a new key, which is meant.
- **Deeds kept in the mirror's memory** are bounded for each giver, and a ledger takes none of those on trust.
- **Safe mode.** A segment of an earlier era now counts towards ending it. It must name the present boot, and brings neither a time nor a command.

## Wrong guesses

- We thought that reading a log again under a new key would count each claim twice, since the mirror keeps sums of changes. The checkpoint empties those first.
- We thought that a former life's deed could still reach an honest partner as the ground of another's. Only a liar would pass it on, and a liar can give one second twice anyway.
- We thought that a backup's old order would be called `revoked` once its satellite had forgotten running it. The satellite remembers how far it has forgotten, and says `no_record`.

## What remains

- **A partner that has heard nothing** can borrow from a live old site beyond the horizon of the vote. Only waiting for that partner would prevent it.
- **A copy of the dormant folder wakes too.** The ruling names a key, and not a disk.
- **A thief can pledge a signed gift until it is revoked,** which does what a thief's deed does.
