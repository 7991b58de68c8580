# A review of earmarks and direct delivery

**The question.** [Earmarks](earmarks.md) changed the design after its last review, and commit no release, so the controller now bears on safety.
Can two acknowledged orders overlap, or quota be had twice, with a lying lender and one lying witness, or with only ordinary faults?

**The method.** A model that wrote none of it read the design, the four `spec/earmarks*.pml` and the code, at `654432c3`. **Nothing was built or run,** so every run below is on paper.

**The answer.** It found no such run with those liars, with deposed leaders or with restarts. It found one with a rollback of all a lender's disks.

## A lender that is rolled back misses a trace within its reach

1. L commits a debit, answers and pleads. The witnesses deliver, so the deed counts at B, which has granted on it.
2. All of L's disks go back to just before the debit. Neither its copy nor its log had left it since, which is so for about 0.1 to 0.5 s.
3. L starts, and hears every station and partner. It compares only the heads of its logs, and all agree.
4. B's log says that the deed has arrived. L notes that, but fetches only those of its own deeds that are pending (`Lacking`, `Holds` and `takeFetched` in `ledger/fetch.go`).
5. L grants the same seconds. The satellite runs one of the two orders, and nothing halts L.

The limits already allowed a rollback to lose the last second's transfers. But their reason was that [nothing within reach could tell](bugs/bug-284-two-branches.md#the-limit), and here B holds L's own signature on a deed that L lacks.
Before direct delivery, a deed reached B only once it was in L's log, whose head followed at once.

To halt L when it is shown such a deed would shorten this to a fetch. To close it, a start must also ask each partner for the newest deed that it has of L's. A former life's deeds must halt no new life. [Both were built later](bugs/bug-303-a-rollback-past-a-delivered-loan.md).

## What held

| attempt | why it fails |
|---|---|
| A deposed leader's grant commits after its successor has released | The successor sends no word until its epoch is applied. A grant before that is in its ledger, and one after it is refused by `InEpoch`. |
| A deposed leader goes on sending words | Only it grants in its epoch, and it keeps those earmarks. A yes to its successor means that the witness has a later word, and ignores the old epoch's. |
| It commits an epoch of its own | Its result comes from its own `Apply`, so it has all earlier orders. The true leader's proposals are fenced, and it begins another. |
| A grant times out, and commits later | `settled` forgets the epoch, and nothing is released until the next is committed. |
| An earmark is released between a proposal and its order | `proposed` keeps it until `Committed`, which the driver reads together with a ledger that has the order. |
| A yes from before a release counts for a later earmark | `since` rules out the answers to earlier words. |
| A follower that lags gives the yes | It answers for a word that it has applied, and every later word keeps that earmark. |
| A liar has a rival recorded first | The yes lists it. A list that was cut short has an `after` above what counts, and is no good yes. |
| A liar has a rival *to the borrower* countersigned | The earmark is spoiled and stays, and the order expires. Each deed that passes was judged beside the promised ones, and names what it gives. |
| One promised budget pays for two orders, or is lent on | Each grant is judged against all the hour's use, that of awaiting orders included. Only what is left beyond that can be given. |
| A trial's seconds stay in the lane's cache | They are forgotten before and after it, and any command but a `Decide` ends the offer. |
| One lender promises another's deed | `Ask.Open` checks the signature, and keeps only that lender's. |
| A reinstated lender clears the slot | An earmark keeps the mandate under which it began, and no new one can begin under an ended mandate. |
| Witnesses of wire 11 sign or clear anything | They give no yes, and five yeses leave only one such. |
| A borrower's old disks release an earmark | A new epoch waits for the check of a start, and a halted ledger has none. |
| A witness delivers false or mixed countersignatures | Each is checked against its sender's key, and kept by body and roll. Only a deed that its lender has signed is put together. |

## Where the code and the models differ

- `earmarks.pml` grants on a bare quorum, and the code on one more. That is on the safe side.
- The model has one chain of two places, whose passes are fixed. The code keeps an earmark while deeds join its chain and leave it, and goes on using the first yeses.
  That is sound by the same argument, since all that a witness records later is to the borrower or has been let pass. It has not been searched.
- No model has budgets, an order with two lenders, or the forgetting of old hours. `earmarks_waits.pml` lost the case of two lenders, and CI runs neither of its searches that must hold.

## Smaller things

- **More than `holder.go` bears on safety.** So do `words.go`, the calls in `settle.go`, and the order of `broker.tick`: review, then settle, then send.
  The ledger also takes the leader's word for the countersignatures that `collector.go` gathers.
- A deed that comes after the order's last cutoff, but before its window, has it sealed in vain. It then ends `missed`, and not `loan_unconfirmed`.
- The copy doesn't record that an order's deeds have come. A new life that lacks them goes on showing `awaits_loans_from`, even if the order ran.
- An unnoticed rollback of the borrower releases the earmark of an order that it has lost, as a new life does. That order can run only if its deed counts, and then no rival does.
