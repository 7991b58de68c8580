# Holds: a borrowed grant in one round trip

**[Earmarks](earmarks.md) took the place of this design,** and of three of its models. This page has its rules, what they give up, and the plan as it stood.
[The review](holds-review.md) has the counterexamples, the searches and the rates of races. [Holds on quota](holds-on-quota.md) is the design that lost.

**The choice:** build direct delivery, and then holds on a place in the lender's chain. Keep holds only if they gain 30 ms at p99, since they give up things that direct delivery doesn't.

## The problem
A loan takes two round trips: to the lender, and from there to [its witnesses](countersigning.md). With *direct delivery* the witnesses answer the borrower too, which makes one and a half.
For one, the borrower must act on witnesses that haven't heard from the lender. So as it asks, it has them keep the next places in the lender's chain for it. That is a *hold*.
It is the first phase of Paxos, led by the borrower, for a value that the lender signs.

Unsafe prototypes of the timing, on `164d889` with round trips of 80 ms, gave borrowed grants on `exact` a median of 144 ms with direct delivery, and 95 with holds. Each was one run on a busy machine.

B borrows from L. The witnesses and the quorum are L's, and a *slot* is one hour of one satellite.

| ms | |
|---|---|
| 0 | B sends L the ask, and the witnesses a word that opens a hold. |
| 42 | L commits the debit, answers with the signed deed, and pleads. Each witness commits the hold, and says yes. |
| 86 | B commits the deed as *named*, with the grant. **The desk is answered.** B sends a word that names the deed. The plea has reached the witnesses, and waits. |
| 128 | Each witness records the deed, which ends its hold. It sends its countersignature to L and B. |
| 170 | The deed counts at both. B's order can be sealed, and B's next word leaves the slot out. |

## The rules
The names in brackets are the planted mistakes that show why a rule is needed. The controller only proposes, so all that safety needs is in the ledger.

**Words.** B tells witnesses everything in one signed *word*, which replaces all its earlier ones. For each lender and slot it lists B's *tickets*, one for each ask, and the deeds that B has *named* there, by their digests.
A ticket is the number of the word that first had it. It is *open* until it is *used* to name deeds. One that a word leaves out is *released*.
Words are numbered by B's mandate, an epoch and a counter, compared in that order.

**A witness's ledger**
1. It goes by B's newest word (`LAST_TO_COME`). A word speaks only for the satellites on which its mandate is B's newest, revoked or not.
2. For an open ticket it commits a hold, or adds the ticket to the one that B has, and then says yes. It says no if any of these is so:
   - Another borrower holds that slot of L's (`TWO_HOLDERS`), or B holds 8 others of L's, under whatever mandates.
   - It would not countersign a new deed of L's there. So a new life is silent on the hours that a former one could reach.
   - B's mandate there isn't live, L's terms refuse B, or L's release is too old to know of holds.
   - It has recorded more than 16 deeds of L's there beyond the newest that B has.
3. A yes names the ticket and the mandate that L had when the hold began (`REFRESHES`). It lists all that the witness has recorded there beyond the newest deed that B has (`NO_RECORD`).
   It is signed as a countersignature is, with the roll.
4. While the hold stands, it records a deed of L's there only if B's newest word names it (`PLEAS_PASS`, `OLD_WORD`). L must still plead for it, and the plea is judged as it is today.
5. The hold ends when its tickets are all released, or when none is open and all the named deeds are recorded (`ENDS_UNRECORDED`). It is forgotten with the record of its hour.
   No timer, ruling or message of L's ends it (`ENDS_ON_RULING`).
6. Its testimony about L doesn't clear a slot whose hold began under a mandate of L's that has ended (`DEEDS_ONLY`). It testifies again when that hold ends.

**The lender**

7. It answers as soon as the debit is committed, with all its pending deeds in the slot up to B's, signed (`LATE_ANSWER`).
8. A witness's later testimony at the same floor may clear hours that its first did not (`FIRST_TESTIMONY`).

**The borrower's ledger**

9. A new leader commits the next epoch before it sends a word. That releases every open ticket (`NO_EPOCH`). Any other release is committed before it is sent.
   The ledger counts the epochs, since `View.Term` repeats after a restart.
10. It uses a ticket to name L's deeds, up to its own, if all of these are so. It does that at once, whether or not an order can be granted yet (`NAMES_WITH_GRANT`).
    - The ticket is open and of its present epoch and mandate, the slot is cleared for B, and no deed there is named under an earlier mandate.
    - **One witness more than a quorum** has said yes, or all if there are no more (`BARE_QUORUM`). Their yeses have one roll, and list no rival of any of the deeds.
    - L has signed each deed, under the mandate in those yeses (`ANY_MANDATE`).
    - A copy of the page honours them all. They follow L's newest deed that has credited or is named, and rest on no unpublished deed of B's.
11. Named deeds stay out of the book. They serve only orders that were already waiting, and only while the ticket's mandate is live (`OLD_TICKET`).
    Such an order *awaits* every named deed that its grant counted on. It is not sealed until those have credited B, and expires if its window comes first.
12. Every word names all the deeds that an open order awaits, whichever leader, key or life granted it (`FORGETS_ORDERS`). It names the others while an order that they could serve still waits.
    A deed that has credited is left out, and so is a ticket whose deeds all have. Any other is dropped only when no order needs any in its slot, and that releases every ticket there (`KEEPS_TICKETS`).
    B repeats its newest word until every witness has it (`NO_LAST_WORD`).

**Every ledger, for direct delivery.** This replaces rule 8 of countersigning.

13. A deed that rests on an unpublished one of the nation's own waits outside the book until that is published (`TAKES_AT_ONCE`, `SETS_ASIDE`).
    The nation fetches its own deed's countersignatures from the waiting deed's giver (`NOT_ITS_OWN`).

**Why it is safe.** The yeses and any quorum share an honest witness. That had recorded no rival of a named deed, and records none until it has recorded the deed itself, or B has let go. So named deeds lie in L's one chain.

**Why no wait is circular.** A yes or a no waits for nothing, and nor does L's answer. B names or releases on those alone. A named deed then waits only for L's plea, and for other open tickets.

## What holds give up
These go into the guarantees with step 9. Direct delivery gives up none of them.
- **A grant has no proof for its first 80 ms.** If a cut, a revocation or the loss of L's disks comes just then, and outlasts the order's cutoffs, an acknowledged order expires. On `exact` about 3 orders are in that state at any moment.
  A lying lender can do the same by never pleading. So can a lying witness, while another is away.
- **A cut-off borrower stops L's transfers in the slots that it holds,** until it is back. L can still use its own quota there, but for the first deed that it debits.
- **A liar can do that in 20 slots of each lender, or 32 while a witness is away.** A refusal in L's terms, or a revocation, stops new holds. The old ones last until their hours are over: [nothing safe ends them](holds-review.md#what-one-liar-can-block).
  If L is then reinstated or begins a new life, it can't use those slots itself.
- **With a lying lender, an order that can never run may overlap another nation's.** That needs a thief of B's key, or a new life of B's that lacks the order.
- **A hold that fails costs 40 ms,** against direct delivery. And each loan costs a witness three commits, where it costs one today, though words and pleas can share them.

## The plan
Each step lands by itself, with the simulator's side of it. `Ledger.Holds`, `Want.held`, `held` orders and `lending.Provisional` mean other things already, so the code should call a hold an *earmark*.
Files are under `internal/rules`, but for `node`, `wire`, `web`, and the lab's `sim` and `audit`.

### Direct delivery
| step | messages and records | files | shown by |
|---|---|---|---|
| **1. Publish and stall by the slot.** Today one refused deed holds up all others for 5 s, and then stops a whole satellite's loans. | `Spare.unwitnessed` is of its slot. | `ledger/pending.go` (`InTurn`, `Stalled`), `ledger/give.go`, `lending/give.go`, `control/lender.go`, `control/asks.go` | A refused deed delays no other slot's, and stops no other hour's loans. |
| **2. Rule 13.** | `Publish` and `Fetched` do more. A `DeedsRequest` names the nation's newest *published* deed, where it now wants none of its own. | `ledger/aside.go`, `deeds.go`, `pending.go`, `fetch.go` | Its three mistakes as tests of the ledger, with a restart at each point. |
| **3. Witnesses deliver.** A plea has L's signature on each deed that an order waits for, and repeats its pending predecessors. A witness sends the receiver those, with its countersignatures. The receiver commits a quorum by today's `Fetched`. | `Plea.signatures`; `Partner.Deliver(Delivery)`; the event `Delivered`. No record. | `control/pleader.go`, `workers.go`; new `control/collector.go`, which keeps only slots that were asked for, and few for each witness; `node/witness.go`, `node/control.go`; `sim/plead.go` | A grant in three crossings, in virtual time. The giver dies before it publishes, and the order runs. `books_agree` must allow for a deed that only its receiver has. |
| **4. Rule 7.** The borrower counts a promised deed as asked for, until it comes or times out. | `Ask.early`, `Answer.promised`. | `control/lender.go`, `asks.go`, `workers.go` | The loser of a race asks again after one round trip. No want is lent twice. |

Then measure p99. Go on only if [races and second asks](holds-review.md#how-often-holds-collide) leave holds something to gain.

### Holds
Nobody sends a word until step 9.

| step | messages and records | files | shown by |
|---|---|---|---|
| **5. Witnesses keep holds:** rules 1 to 5. A plea is answered at once, since only six may be under way. The replica keeps a barred deed in memory, proposes it when a word lets it pass, and delivers to both parties. | `Word`, `Yes`, `Partner.Earmark`, `Countersignatures.holders`; the command `Earmark`. Records, which move the copy's head on: (hour, satellite, lender) → holder, tickets, L's mandate, digests; (borrower, mandate) → newest word's number. | new `ledger/earmarks.go`, with its own struct; `witness.go`, `room.go`, `forgetDeeds`; new `control/witness.go`; `node/witness.go`; `sim/witness.go` | Each mistake of rules 1 to 5, in Go. One satellite's key releases nothing on another. |
| **6. Testimony:** rules 6 and 8. | A held hour is a `Recorded` with a digest of zeros, which `acquit` never strikes. | `ledger/testimony.go` (`testify`, `supersedes`) | L loses its disks after its answer. Its new life keeps off the slot until B releases it. |
| **7. A blocked loan says so.** L gives no more in a slot whose deed is barred. The order's refusal names the holder, and can be tried again. | `Spare.holder`, `Missing.holders`. | `control/lender.go`, `shortage.go`; `ledger/refuse.go`; `web/order_missing.go` | A holder is cut off, and only that slot's loans are refused. |
| **8. Grants on named deeds:** rules 9 to 12. The ledger derives each word, but for its open tickets. An hour's use may now exceed its balance. | The commands `Epoch`, `Name` and `Release`; `Order.awaits`, with the tickets and digests, so that the copy has them; a reason for the expiry. Records: the epoch and its closed tickets; (hour, satellite, lender) → tickets, deeds, and the last turn that each serves. | new `ledger/named.go` and `escrow/trial.go`; `waiting.go`, `deeds.go`, `tick.go` (`seal`), `copy.go`; `audit/quota.go` | No segment has such an order, and no deed of B's names such a loan. `within_quota` allows an awaited deed to be missing only if the order never ran. |
| **9. Use them,** for wants that orders wait for. Only over direct links, with enough witnesses up, and if the last cutoff leaves time for an election. Release on a refusal, on too many noes, or half a round trip after the answer. After a lost race, open no ticket in that slot until the loan has come. Rest a lender whose holds keep failing. | The action `Earmark`, and the event `Earmarked`. Later words may take any route. | new `control/holder.go`; `asks.go`, `settle.go`; `node/control.go`; the simulator's liars and cuts; guarantees 2 to 4 | A grant in two crossings. Two orders that cross at two lenders. p99, `ran` and refusals that name a holder, against step 4. |

### Versions
Follow [upgrades.md](../docs/upgrades.md#changing-a-format). Steps 1, 2 and 5 to 8 raise `Ledger`, once in a release. No migration is needed, since no record and no field means no hold.
Steps 3 to 5 and 7 raise `Wire`, and leave `OldestWire`. No notice, deed, claim or segment changes, so satellites, stations and `Mirror` stay as they are.

Nothing waits for `AllRead`, so one nation that never upgrades slows only its own loans. Each decision goes by `ledger.WireOf` for the nation that it concerns. This table is argued from the code: add each row to `TestTheNextRelease`.

| one release behind | what happens |
|---|---|
| the lender | It puts no signature in its plea, so nobody delivers, and its old rule 8 stays right. It ignores `Ask.early`, and answers once the deed counts. Witnesses take no hold on it (rule 2), since it would stall a whole satellite, and ignore a second testimony. |
| the borrower | It sets no `Ask.early`, and is answered as today, so `lender.overdue` must stay for a release. Nobody delivers to it. It ignores `Spare.holder`, so a barred slot also says `unwitnessed`. |
| a witness | It ignores `Plea.signatures`, and countersigns to L alone. Count those within `MaxPleaBytes`, or it refuses the plea. It is sent no word, and so gives no yes and bars nothing, which is safe. Without enough yeses there are no holds. Without a quorum that delivers, the deed comes by L's log. |

If step 5 is released before steps 6 and 7, raise `Wire` again with those, and have rule 2 ask for that number.
