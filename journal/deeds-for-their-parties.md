# Only its parties commit a deed

## The problem
Deeds were in the authority log, which every nation commits through Raft and keeps in memory. With 32 nations that was a million deeds in a
run, each applied by 96 replicas. It took over 40% of the ledger's one thread as a crisis began. A nation that came back from a cut
could not borrow until it had committed all that it had missed, about a minute later. Yet a grant rests only on the deeds to its own nation, and on
their *grounds*: the giver's earlier deeds in that hour, the credits that a deed names, and their grounds in turn. A satellite has always worked from just those.

## The options
Only the one that we chose was built, in each case.

**Where deeds travel.**
- *A third log.* Orders would never wait behind deeds after a cut. But it is 31 more streams and heartbeats for each replica, and those are what an idle replica spends its time on.
- *Straight to the receiver, and nowhere else.* The least traffic. But borrowers must know who holds what, voters must name deeds, and a deed must arrive when only a third nation has it.
- *In the claims log.* **Chosen.** The mirror, relays, checkpoints, room on disk and the detection of an old backup all came with it. A partner's
  deeds and claims now arrive in the order in which it made them. The price is that a deed which nobody waits for takes a heartbeat longer.

**How a borrower knows who holds what.**
- *Each nation publishes its own holdings.* No judging at all. But a liar could claim everybody's seconds, and one replica's answer could show more quota than a satellite has.
- *Sums over all deeds, with the highest epoch winning.* Cheap, but a liar could sign an honest lender's seconds away, and hide them from everyone.
- *A second book with every deed.* Simple, and as large as the one that we wanted to be rid of.
- *The same rules, run only on the slots that are asked about* (`lending.Holdings`), in a cache of 96 MiB. **Chosen.** It checks no signature, since the log's head
  shows whose the deeds are. A returning nation would otherwise spend 15 processor seconds on 300,000 of them. `/v1/quota` does check.

**A deed whose grounds have not come.** We first meant to leave it in the mirror until they had. Then one cut-off third nation holds up all
of that giver's later deeds. So it waits in the ledger, as before, and the leader's *collector* looks for its grounds again.

## What relied on every ledger hearing every deed
| | now |
|---|---|
| numbering | The mirror takes a giver's deeds only without gaps. So no key can use up the numbers, and the rule that counted each mandate apart is gone. |
| delivery when an answer is lost | The collector reads the giver's log. How far it has read is in the ledger, so a mirror may be emptied at any time. |
| "in transit" | The receiver's word moved to the claims log too. Left in authority, it would have cost every nation a commit for each deed after all. |
| an answer's proof | Each want says which deeds of that hour the borrower's ledger has. The lender sends the rest, and the borrower drops any that no credit rests on. |
| the cut and the inventory | A vote names the ledger's deeds and the mirror's. A replica whose mirror is being filled again doesn't vote. |
| double lending | Every mirror reports two deeds of one hour that don't follow each other. A receiver also takes the giver's earlier deeds, named or not, so the first in the log counts. A deed in an answer that the log then lacks is reported. |
| budgets | A ledger's are as they were. A mirror keeps 1,024 deeds or 1 MiB of a giver's for each slot, within that nation's room on disk. A vote reads no more than an honest giver can have. |
| a certificate before its mandate's deeds | They were in one log. Now the collector waits for the certificate. |

We gave up one thing. A bystander no longer reports a deed that gives more than its giver has. Its receiver does, and it moves nothing anywhere.

## The model
`spec/deeds.pml` already let any deed reach any ledger or none, so it covers safety. `spec/carriage.pml` was written before the code, for the rest: that a ledger at rest holds what it would with every deed,
that it commits nothing needless, that an answer is enough by itself, and that a ruling honours whatever a voter had heard of. It has three nations, two seconds, three deeds, and a mirror that is emptied at
any step. It holds in 0.4 million states, and with a revocation in 13 million. Nine planted mistakes are each found.

Writing it gave us two rules. The collector reads how far a log reaches and then its deeds, so a mirror that is replaced in between would lose a deed for good (`TORN_READ`).
And a vote from a refilling mirror voids honest loans (`UNFILLED_VOTES`).

## Wrong guesses
- We planted a tenth mistake, an answer that moves the collector's place in the log, and the model passed. With one slot, an answer's proof has all the earlier deeds anyway. A real
  ledger would lose the deeds of other slots. The model can't see anything that needs two.
- Answers used to skip deeds that a ruling had struck, since the log had brought those long before. Now a reinstated lender's first loan in an hour would have failed. They are taken, up to a quarter of its budget.
- A nation that skipped to a checkpoint never said that it had read past the deeds which it missed, so they stayed in transit for ever. A test of long absences found it.

## A refund that the simulator found
After some 5,000 clean seeds, one showed an honest nation's deed that didn't follow its last. The mirror's new check for double lending caught it. A ruling had voided one of a giver's deeds, but
not the next in that hour. When the ledger judged the hour afresh it refused that next one as a fork. Its own deeds that named it as a credit then waited, **so their debits were gone,** and it could give
that quota again. The rules at fault are older than this change. Now such a deed falls, as it does on a satellite that had it before the ruling. And whatever becomes of its grounds, a ledger's own deed
falls and never waits. Neither model has a chain with a void deed in its middle and a debit that rests on it.

A review of that fix found half of the fault left. A fallen debit always keeps its energy and storage, but took only those seconds that its giver held *at that moment*. If the credit came afterwards, as when another deed takes
a voided one's number, the seconds were the giver's again, and could be granted beside its receiver's orders. That takes a liar upstream. A book now takes them whenever they arrive
(`TestSecondsThatWereGivenAwayDoNotComeBackWithALateCredit`). Both ways of loading deeds go through `Restore`, and we found no other way to lose a debit.
