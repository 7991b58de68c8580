# A recovery needs no partner

**The problem.** A nation that lost most of its replicas' disks granted nothing until its partners had voted, and its open orders then expired (bug 985). Its keepers [held its log](keepers-hold-the-log.md), but up to a second late,
and nothing stopped earlier replicas from going on beside a rebuilt ledger.

## What carries the safety argument

| option | verdict |
|---|---|
| The log, with ballots of its own. The copy ends | The study's plan. It needs a second protocol for sets, emptied disks and starts, and a migration between the two that the review found flawed twice. New lives would have to be rebuilt on the log too. Not built |
| Two streams, and the gate waits for both | The furthest head of the copy may be ahead of every log, and a recovery can't tell whether it was confirmed. So it needs a flag for when the log began to count, and a way back when a disk fills. Not built |
| **The copy's heads, with the log riding on the same stream** | A recovery goes on only if its ledger covers the heads of a quorum. So no right answer rests on the log or a base: a missing one costs only the chance. Nothing migrates |

The price is that the copying rules stay, since [new lives read the copy](which-copying-rules-stay.md).

## One flush or two

The copy is kept for 40 days, and the log only back to a base, so they have a spool each.

| option | verdict |
|---|---|
| The log inside the copy's records | One flush, and no torn pair. But a nation that commits 5 kB of partners' deeds a second would keep 17 GB. Stripping old files moves the cursors of whoever reads them |
| The log flushed a second later | Free, but a power cut at the centre and its keepers together would then need a new life. That is the sabotage that this is for |
| One flush after the other | 4 ms more for every order in service |
| **Both at once** | A cut can leave a head whose log is missing. The keeper sees that, and shows the head before it. The leader counts only that one, and a recovery may go by it if every keeper answers |

We took the second flush for free. [Measured](figures-after-the-log.md), with all the other changes, each wait for keepers is 1.2 ms longer, and 10 ms in service.

## What the model showed

[`spec/sites.pml`](../spec/sites.pml) lets a recovery rebuild any ledger that ever was. Eight planted mistakes fail, as they must.

- **An emptied keeper forgets its claim.** Fenced replicas would refill it, and count it with one that the recovery never reached. Under a new life the satellites stopped that. So a leader now hears a quorum afresh before it fills an empty keeper,
  and a recovery asks again after it has claimed. Either rule alone fails.
- We guessed that two recoveries must not share a ballot, and planted that. It holds: their first entries differ, so each halts at the other's head. The random bits only make one of them win.
- The first run with an emptied keeper failed, for old disks that start beside running replicas. Those claim nothing, so the keeper answers both. That was so before, and the model now leaves it out, as `keepers.pml` does.

## What a second reader found

It read the design against the code before the recovery was built. The model's rules held. What failed was its assumption that everything told moves the head.

| finding | mend |
|---|---|
| Claims of orders that go on board, mentions of deeds, data receipts and a satellite's new boot left the nation with no entry in the log of changes. A recovered ledger would have halted at its partner's mirror | Each now adds an entry |
| Fenced replicas that halt book empty segments, whose versions rise with the time | Such a halt books nothing, and a recovery's versions are an era higher |
| Fenced replicas that reach no keeper answer reads for ever | The loss of a quorum is itself a change, which shuts the gate. A recovery waits 7 s for that |
| A head without its log | As above |

## A second loss, just after a recovery

A recovery's own first entry was in no replica's log, so the new leader began another run at each keeper, and sent a whole base. That took a second, or hours for a large ledger on a thin link.
We lost the disks again in that time. Nothing confirmed was lost, and the refusal was true: `station 0 has changes that no keeper's log leads to`. But the nation needed a new life.

| option | verdict |
|---|---|
| The recovery waits until the keepers have a base | The 30 s would grow with the ledger |
| The leader makes the entry again from its site's number | Nothing tells a replica where that entry was, and it can't bring a keeper that lagged level |
| **The recovery gives the keepers the entry,** with any that each lacks, during its wait of 7 s (`logship/join.go`) | The leader's log then goes on from theirs, as after any election. No base is sent, and no message changes |

The entry is written only after the last test, and only under the recovery's own claim. So it leads to a ledger that the model already lets any later recovery rebuild.
It now carries the new Raft term. A later recovery begins from the site that it names, and would otherwise choose the same term (bug 1462).

The window stays for a keeper that did not answer, or lagged by over 512 kB. It is sent a base as before, and the status counts it so.
`TestARecoveredNationCanBeRecoveredAgainAtOnce` and `TestTheKeepersFirstBaseLeadsThroughEveryRecovery` hold this, in virtual time.

## What is left

- A spare counts a second after it is courted, before it has a base. A recovery takes the base from one keeper and the log's end from another.
- A keeper that has over 512 kB to catch up on counts meanwhile, since a wait for the log would stop orders for minutes on a thin link.
- One chunk of a partner's backlog can still be ahead of an order on the keepers' links.
- The simulator has no keepers, so these rules are not in it. Tests in virtual time play them on real replicas and stations.
