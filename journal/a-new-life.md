# A new life for a nation that has lost its ledger

## The problem

A restored ledger used to start out granting. It promised quota that its lost tail had spent or lent, until a partner showed it its own signature on something that it lacked. Then it halted, and
only a new charter let the nation task again. A thief of a charter key left much the same: a new key ended its say, but partners that had taken its branch of a log refused the true one for ever.

The lost tail is unknown, and the old site may be alive and cut off. Any design must hold with both.

## What we chose

**A restored disk is made together with a new charter key, and wakes only on a ruling for that key.** So the vote names one ledger, and every other one that hears of it ends. A new life is a replaced key with one flag,
and reuses that ruling's owed votes, inventories and certificate. We added no kind of motion.

**Each charter key has its own range of 10^12 log positions and deed numbers.** A reader that is in an older range is sent a checkpoint, as if it had been away too long. That one rule
mends a lost tail and a thief's fork alike (`TestANewKeyMendsTheLogsThatAThiefHasForked`). The other way was to continue from the highest position that anyone has seen. That needs every partner, and a thief chooses the number.

**The share is frozen, and thaws on proof.** The options, each a define of `spec/recovery.pml`:

| the new life uses its share of an hour | Spin |
|---|---|
| at once (`NO_FREEZE`) | overlaps a partner's order on a forgotten loan |
| if a majority has voted without a deed there (`MAJORITY_PROVES`) | the same: the deed is void, but its receiver is cut off and has granted |
| beyond the horizon, with no word from the satellite (`NO_REPORT`) | the old site's order runs in the new life's window |
| only beyond the horizon, once the satellite has reported | holds, but costs 72 hours of the share |
| also nearer, if every partner has voted without a deed there | holds: chosen |

**A deed names its receiver's life,** so that the new life can borrow in a frozen hour and the old site can't use the same loan (`NO_LIFE_IN_DEED`, `ANY_LOAN`). On real processes with 80 ms between nations, the first
borrowed grant came 1.1 to 1.3 s after the ruling.

**Every open order of the backup counts as sealed,** and is sent up under its old mandate only to be answered for. To expire the unsealed ones at once is false, since the lost tail may have sent them (`EXPIRE_UNSEALED`).

## What we got wrong

- **The model excused the very case that matters.** It let two grants overlap if a deed came "too late for its receiver's vote". A review deleted the excuse, and Spin found a partner that votes clean, is cut off
  with the old site, borrows from it and grants. Now a ledger that has the ruling takes no deed of the former life until it has the certificate (`TAKES_LATE`).
- **That was not enough.** The certificate honours deeds up to a cut until the inventories arrive, and one deed that a voter got ahead of the log lifts the cut over others that nobody named. We could make receivers wait for every inventory,
  but one that is withheld would then stop all later deliveries from that nation. So in that rare case nothing thaws before the horizon (`EARLY_PROVES`).
- **One excuse is left, and the model shows it** (`NO_EXCUSE`): a partner that has heard nothing at all borrows from the old site, beyond the horizon. To cure it, the new life would have to wait for that partner without end.
- **A vote that was signed twice read as "saw nothing",** which is right for voiding a thief's deeds and wrong for proving that there are none.
- **The roll call alone checked a replica's origin.** One that had been running since before the restore never calls it. If its random origin was the higher, it won the election and served the old ledger.
- **A dormant ledger took part in ballots,** having forgotten its own. With two nations it also made certificates that it could not publish, so that no later amendment could be signed. The simulator found that within 30 seeds.
  It now has a say only where all are needed, and only on its own waking.
- **A later vote on the same nation voided honest loans of the lost tail,** in 2 of 1,500 seeds. No log has those deeds, so the new life and one partner with an emptied mirror made a majority that had "never seen" them.
  Having voters inherit the earlier inventories would let a liar plant a forgery in all of them. So the grant that ends a life is now the last to judge its deeds.
- **With two nations, a dormant ledger refused to sign for its own new life,** in 2 of 1,500 seeds. A satellite had shown it a certificate that its partner lacked, and that it could not publish. It now takes the proposer's list of upheld motions.
- **For its first moment, a restored ledger said that it was made from nothing.** A trial read the status before the first batch.

Three of the simulator's first failures were its own. It blamed a restored ledger for what an earlier life's old site had granted; it wanted a satellite to have learnt from an old site what only the new life knew; and it wanted
partners to have a claim that was published in the run's last moment. Each check now leaves out just that.
Later ones were of the same sort: it counted an old site's 503s against the new life, let a former life's paused leader propose to the new ledger, wanted a certificate on board that no amendment had upheld,
and asked for the share within the vote's horizon, or before the first contact.

## The former life's inventories

Seeds 5629500054222231 and 5629499543028375 failed `holdings_are_known`. The former life had voted on a partner, and its inventory was lost with its tail. Others had that inventory and voided a deed by it; the new life
showed the deed as honoured. The same can befall any nation that is behind when a voter's key is replaced, since it skips the old log.
Now each ledger publishes again, once under each key of its own, the inventories of voters whose key has been replaced (`TestANewLifeIsGivenTheInventoryOfItsFormerVote`).
They take the publisher's room, so a liar's huge one is left out: otherwise it could crowd out an honest nation's own.
