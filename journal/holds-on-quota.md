# Holds on quota: the design that lost

This was the first design for [holds](holds.md), with its models and its review. Don't build it. It lost to holds on a place, which that review proposed.
Its models stay, and `holds_onward.pml` is still the evidence for direct delivery (rule 10 here).

## Why it lost
A hold on quota lets the lender's other deeds pass, so a rival can fell a provisional deed. `HEAD_BY_AFTER`, `RELEASES_ON_COUNT` and `FALLS_ALONE` all come of that, and a witness must read what each deed gives.
It buys little: of two borrowers in one slot, only the first in the lender's chain can have a provisional deed anyway. So it should lose the same races, and some more, though only those of holds on a place were counted.

| worked out for round trips of 80 ms, and not measured | holds on quota | holds on a place |
|---|---|---|
| the desk is answered | 90 ms | 90 ms |
| the deed counts at the borrower | **130 ms** | 170 ms |
| a witness keeps the hold from 40 ms until | 170 ms | **130 ms** |
| commits at each witness | 3 | 3, and a share of a later one |
| a rival can count against a provisional deed | yes | **no.** A liar can only keep it from counting |
| behind a pending deed in the slot | falls back | **still one round trip** |
| the loser of a race | 130 to 210 ms | 130 to 170 ms |
| a cut-off borrower bars | **its seconds or the budget,** and the chain behind a barred deed | the slot |
| the witness's record | gains the receiver | **stays as it is** |
| what safety rests on | the contents of every deed in a chain, searched only with two witnesses in three | **that no deed has a rival,** searched with four in six |

What it had over the winner is that a grant is without proof for 40 ms instead of 80, so a cut catches half as many.

## Its rules
These are as they were modelled. [The review](#review) changes some.

B borrows from L. The witnesses and the quorum are L's, and a *slot* is one hour of one satellite. The names in brackets are the planted mistakes that show why a rule is needed.

A hold names a ticket, a slot, some of its seconds, and whether it takes the slot's budget, which is held whole. Two holds *conflict* if they share a second or the budget.
A *ticket* is B's mandate on that satellite, Raft's term and a counter, compared in that order (`BY_TERM`). It serves for one hold and at most one deed.
A *release* says "all my tickets below n, except these" (`NO_TICKET`, `ALL_BELOW`). Holds and releases are signed with the key of B's mandate, and bear on no ticket of a later one (`UNSIGNED`).

The controller only proposes, so all that safety needs is in the ledger.

**A witness's ledger**
1. It commits a hold before it says yes. It says no if any of these is so:
   - Another borrower has a conflicting hold on L, or a plea for that slot is waiting under rule 3.
   - It would not countersign a new deed of L's for that slot. So a new life is silent on the hours that a former one could reach (`YES_AGAIN`, `SIGNS_AGAIN`, `TESTIFIES_AGAIN`).
   - The ticket is released, its mandate isn't live, L's terms bar B, or B has 64 slots of L's held.
2. A yes names the ticket, L's live mandate (`ANY_MANDATE`), and the *head*: the highest number in its record of L's deeds in that slot to anyone but B (`NO_HEAD`). So the record must keep each deed's receiver.
3. It countersigns no new deed of L's that gives another nation anything held (`PLEAS_PASS`). A yes is no promise to countersign: each plea is judged as it is today (`YES_BINDS`).
4. A hold ends only on B's release, or with the record of its hour. No timer, word of L's, deed or ruling ends it (`EXPIRES`, `ENDS_ON_PLEA`, `ENDS_ON_RULING`).
5. Its testimony about L doesn't clear a slot that is held under a mandate of L's that has ended (`DEEDS_ONLY`). It testifies again when that hold ends.

**The borrower's ledger**

6. It takes a deed as provisional, in the commit that grants the order, if all of these are so:
   - L has signed it, it lies within the hold, and the ticket is of B's present mandate and not released. The slot is cleared for B.
   - A quorum has said yes under the deed's own mandate, with no head beyond L's newest *credited* deed in that slot of B's book (`HEAD_BY_AFTER`).
   - It follows that deed, or B's own provisional ones after it (`PENDING_GROUNDS`). It is funded, by L's share or by credited deeds (`UNFUNDED`).
7. It lends nothing and seals no order on a provisional deed, and no other book takes one (`LENDS_ON`, `HELD_COUNTS`).
8. A provisional deed *falls* if it no longer continues the chain of credited deeds, or is no longer funded; if one before it falls (`FALLS_ALONE`); if B's mandate changes or its ledger is restored (`KEEPS_PROVISIONAL`);
   or if B gives it up. The same commit expires the orders on it (`KEEPS_ORDERS`). If it counts later, it arrives like any deed.
9. It commits a release before that is sent (`UNSAVED_RELEASE`). A release excepts each ticket whose deed is still provisional (`EARLY_RELEASE`), even one with a quorum's countersignatures (`RELEASES_ON_COUNT`).

**Every ledger, for direct delivery.** This replaces rule 8 of countersigning.

10. A deed that rests on an unpublished one of the nation's own waits outside the book until that is published (`TAKES_AT_ONCE`, `SETS_ASIDE`).
    The nation fetches its own deed's countersignatures from the waiting deed's giver, as it would a third nation's deed (`NOT_ITS_OWN`).

**In `internal/rules/control`**

| file | what it would do |
|---|---|
| `asks.go` | Sends the holds with an ask that an order waits for, if a quorum of L's witnesses is up and near. Holds are not committed at B. |
| `lender.go` | Answers with the signed deed and plea as soon as the debit is committed (`LATE_ANSWER`). |
| `holder.go`, new | Gathers yeses. Proposes a release as soon as a ticket can't be used: on a refusal, a timeout, or a missing predecessor, for which it never waits. Gives up a provisional deed when its orders can no longer be sealed. Repeats a release until each witness has it. A new leader, of whichever life, begins with a release to every lender's witnesses (`OWN_TICKETS`). |
| `settle.go` | Proposes the deed, its yeses and the grant as one batch. Without the yeses it waits for the deed to count. |
| `witness.go`, new | Keeps a barred plea, and proposes it when the hold ends. Sends each countersignature to the receiver too. |
| `pleader.go` | Brings L's signed plea for a provisional deed, if L is silent. |

## What the models changed
The first design had only `holds.pml` and `holds_budget.pml`, and both held. Each row is a fault of that design, or a case that it left open. Spin finds a violation for each.
For the rows marked ✓, the last state of its trail was compared with the story. The other stories are what the mistake was written to show.

| mistake | counterexample | rule |
|---|---|---|
| `HEAD_BY_AFTER` ✓ | A liar signs two deeds numbered 1. One gives B second *a*, provisionally. The other gives C second *b*, and counts. B then holds *b*, and gets deed 2. The head is 1, which is not beyond that deed's predecessor, so B and C both grant *b*. | 6 |
| `RELEASES_ON_COUNT` ✓ | B has provisional deeds 1 and 2. Deed 2 gets its quorum, and B releases its hold. A rival of deed 1 then gives C the second of deed 2. | 9 |
| `FALLS_ALONE` ✓ | B has two provisional deeds, each for half of L's budget. A rival of the first gives B the whole, and counts. With the second, B has more than L ever had. | 8 |
| `DEEDS_ONLY` ✓ | **Nobody lies.** L answers B, and loses its disks before any plea is recorded. The witnesses clear the slot, and L's new life grants the second that B has granted. | 5 |
| `ANY_MANDATE` ✓ | The same, but B's hold is slow, and reaches the witnesses after they have cleared the slot. L is live again, so they say yes. | 2, 6 |
| `OWN_TICKETS` | B's former life dies with holds standing, and nobody releases them. | `holder.go` |
| `ENDS_ON_RULING` | The obvious mend of that. But a revoked B may be cut off and still granting, and a liar then lends its second to C. | 4 |
| `BY_TERM` | A restored ledger repeats Raft's terms. A release of the former life's ends a hold on which the new life has granted. | tickets |
| `KEEPS_PROVISIONAL` | A backup has a provisional deed that the former life went on to give up and release. Or a thief of the old key has released it. | 8 |
| `UNSIGNED` | A thief of a replica's key releases B's holds even after B's reinstatement, since no ruling replaces that key. | signatures |
| `ALL_BELOW` ✓ | **A circle, and nobody lies.** B has used a ticket for one slot. Its later ticket, for a second slot, died with its leader, and bars C's deed 1 there. "All my tickets below n" can't free that before the used one, whose deed 2 is published only after deed 1. | releases |
| `LATE_ANSWER` ✓ | **A circle.** Today's lender answers once the deed counts. B's deed waits for C's hold, and C for an answer that waits for B's. Only a timeout ends it. | `lender.go` |
| `PENDING_GROUNDS` ✓ | **A circle.** C takes deed 2 as provisional after B's pending deed 1, which C's own hold bars. | 6 |
| `SETS_ASIDE` | B gets the countersignatures first, and gives the loan back. Today's rule 8 would refuse that deed for good. | 10 |
| `NOT_ITS_OWN` | The same, and the witnesses go away before L hears them. B has the proof that L needs. | 10 |

The other planted mistakes take out rules that the first design had.

`holds_waits.pml` finds no other circle in up to four asks. The argument for any number is this. A hold that is not in use waits for no deed. One that is in use waits only for deeds with numbers up to its own deed's, and bars only later ones, since the earlier ones in its slot count already or are B's own.

## What was searched
    BOREAL_LONG=1 go test ./spec -run TestHolds -v -all-searches

With `holds_place.pml`, these models made 78 searches, in 240 processor seconds. CI makes 52 of them, in 46 s.
These are the ones in which the model holds. Each is exhaustive. Times are of one run with Spin 6.5.2 on a shared AMD EPYC, and include compiling, which is most of the shorter ones.

| model | case | states | s | in CI |
|---|---|---|---|---|
| `holds.pml` | a lying lender and witness, one ticket each | 104,972 | 2.2 | yes |
| | one borrower has two tickets | 1,112,720 | 13 | |
| | and lies too | 1,106,847 | 15 | |
| | nobody lies, two witnesses are away: the deed counts in the end | 57,399 | 7.5 | |
| `holds_budget.pml` | three deeds, a lying lender and witness | 4,667,259 | 8.2 | |
| `holds_chain.pml` | one honest witness: seconds; a budget | 78,584; 140,192 | 0.9; 1.0 | yes |
| | two of three: seconds; a budget | 2,247,847; 3,578,689 | 8.7; 9.3 | |
| `holds_lender.pml` | no witness forgets | 15,039 | 0.6 | yes |
| | any may | 195,302 | 2.4 | |
| `holds_borrower.pml` | a ruling | 20,306 | 0.8 | yes |
| | two witnesses forget: with a new life; with a thief | 301,705; 126,949 | 3.4; 2.9 | |
| `holds_waits.pml` | three asks for budgets | 188,739 | 0.9 | yes |
| | three for seconds; four for budgets, with two deeds | 776,325; 4,477,923 | 3.5; 12 | |
| `holds_onward.pml` | nobody lies: three deeds; four | 15,052; 49,916 | 0.6; 1.1 | yes |
| | the first holder lies | 76,780 | 1.1 | yes |
| | another nation lies | 428,279 | 3.7 | |
| `holds_place.pml` | a lying lender and witness, three tickets | 2,381,355 | 5.4 | yes |
| | two witnesses forget as well | 8,283,810 | 29 | |

The other 55 must fail, and do, at the assertion that each names: 38 planted mistakes, 5 limits of the design, and 12 `REACH` checks, which show that a model's interesting states occur.
`holds_chain.pml` with the real quorum (`HONEST=5`) was stopped after 130 s, with seconds and with a budget. It had reported no violation, but that proves nothing.

At their first run, `holds_borrower.pml`, `holds_waits.pml` and the `SETTLES` case didn't compile: a `break` jumped into a `d_step`. And `LENDS_ON` failed at another assertion than its own,
since the mistaken nation took the same deed again after lending it on. It now can't. No rule had to change.

These break the design, and the tests show that they do:
- Two lying witnesses with a lying lender, as today.
- With a lying lender, a thief of B's keys can release a hold on which B has granted, until B has its next mandate (`THIEF STRICT`).
- A former life that runs on can have a provisional grant whose hold the new life has released (`NEW_LIFE STRICT`). Its commands are fenced, as they are today.

## Routes through third nations
This is argued, and not modelled. **Holds, yeses and releases may use [those routes](../docs/links.md#routes).** TLS runs from end to end, so a go-between can only delay or drop, and a retry by another route can repeat or reorder.
The models already allow all four. But:
- **TLS proves only a replica's key, which no ruling replaces** (a roster now can). A go-between that had stolen a witness's could answer in its name, and count as one more liar. So a yes should be signed, as a countersignature is, and releases must be.
  That is so on a direct link too. It costs one signature for each message, and the borrower four more checks of about 50 µs.
- **A go-between can pass a hold and drop its release.** That stops L's lending to others there until another route works. So send releases by any route, but place holds only over direct links and siblings.
  A detour through a third nation would also use up the half round trip that a hold saves.
- They must not travel in the relayed logs, where nothing answers the sender.

## Not modelled
- The models are separate. None has a ruling and a chain of provisional deeds together, a ruling on both parties, or more than one ruling. A ruling is taken as given, without votes or `Opposes`.
- Chains have a quorum of two in three honest witnesses, and not four in six. Quota that is lent on has one ideal witness. The waits have no liar.
- Budgets that are lent on, deeds with both seconds and a budget, and which orders expire when only a part of a budget falls.
- Starvation: that a waiting plea gets its turn before new holds. The limit of 64 slots, L's terms, and forgetting by the hour.
- The replacement of a witness's key, a witness that was rolled back and doesn't know, and Raft itself: each commit is one step.
- Time. Nothing here shows what holds would gain, or how often a cut-off borrower's holds would stop a loan.

## Review
A second reading, which had no part in the design, compared it with `control`, `escrow`, `ledger` and [the guarantees](../docs/guarantees.md) at `d1352d74`.
It found no way for a lender and one lying witness to get a thing granted by two honest nations, beyond the limits above. It found these faults, which the models' abstractions hide.
The first was run against `escrow`. The rest are read from the code.

| | what is wrong | mend |
|---|---|---|
| 1 | **Rule 7 can't be kept by leaving the borrowed quota alone.** `Book.draft` names enough credits to cover the giver's own orders. With an order on a loan of 10 J, B's deed for one of its own seconds named that loan, and waited in a book that lacked it. If the loan falls, an honest transfer never arrives, and B's chain there is stopped. The model has one second, and no orders. | A provisional deed stays out of the book. |
| 2 | **The book can't keep one.** `Pending` means unsigned, so `Grounds` and `Proof` would pass it on. `keepDeed` would drop its countersigned copy as a repeat. A page has no undo. | The same. |
| 3 | **A cut-off borrower would go on granting on it,** for hours, on all that the deed has beyond the order's need. All those orders expire if the cut outlasts their cutoffs. | It serves only the orders of the commit that takes it. |
| 4 | **A borrower that may bring L's plea halves a thief's work.** Today a thief needs a replica's key as well as the mandate's, since only the giver's replicas may plead. With an accomplice it would need only the mandate's. | Delete that rule. L's plea leaves with its answer. |
| 5 | **One barred deed stops far more than its slot.** `InTurn` publishes none of L's later deeds for 5 s, on any satellite. Then `Stalled` ends its loans on that satellite, for every hour. A borrower that is cut off with a hold standing causes both. | Both go by the slot. |
| 6 | **L goes on debiting what is held.** Nothing tells it of a hold, and a barred deed is never refunded. So the quota is lost to L too. | A witness that bars a deed names the holder, and L gives no more there. The first deed still waits. |
| 7 | **`View.Term` is not Raft's term.** It counts how often this process has led, so tickets would repeat after a restart or an election. | A new leader commits an epoch for its tickets, which the ledger counts. |
| 8 | **A release reaches too far.** Mandates are by satellite. The key of mandate 3, for one satellite, would release mandate 1's tickets on all the others, and so could its thief, for ever. | A release acts only where its mandate was granted. |
| 9 | **Rule 5's second testimony would be ignored.** `takeTestimonies` keeps each witness's first at a floor. So a hold that stood at L's reinstatement would keep L off its own hour for good. | A later one at the same floor may strike hours. |
| 10 | **A new life can't expire the orders of rule 8.** They come back from the copy, and `beginLife` takes each for sealed. If it releases their holds at once, a lying lender gets an overlap with an order that is still open. The model owes them nothing by then. | It releases a former life's holds on a satellite once that has reported the life. |
| 11 | **The auditor would object, rightly.** `within_quota` wants each grant's deed to be listed and to have arrived. One that never counts is neither. | An order shows the deed that it waits for. The check allows that only for one that never ran. |

### What no mend removes
- **A third nation can hold up a transfer.** Guarantee 4 says that none can by its log, and one witness of six can't either. A liar's holds bar L's loans, gifts and *returns of others' loans*.
  64 slots are five hours of all twelve hot satellites, at every lender. They cost it nothing, and its revocation doesn't end them. An honest nation that is cut off leaves a few such slots.
  It costs time and fill, and never a wrong answer. Make the limit 8, and let a lender's terms bar a nation's holds.
  [The next review](holds-review.md#what-one-liar-can-block) found that a limit of 64 lets it block 160.
- **Some acknowledged orders will expire that today would have waited or been refused:** those whose deed doesn't count before their last cutoff. A grant may come a second before that, and an election takes longer.
- **Holds save 40 ms, and `asks.go` can cost 150.** That is the widest gap between asks to one lender. While 1% of borrowed grants wait in it, holds will not show at p99.
- **The estimate of conflicts is too low.** It counted other nations' loans. But a deed also can't be provisional behind a pending guess or return, and a hungry nation guesses at the very slots in which its orders wait.

### Rules that can go
- **Publishing in order across slots,** today, with or without holds. It served a borrower that went by `LastDeed`. The controller goes by each slot's newest deed (`lending.View.Standing`), and `LastDeed` of a partner is now only shown.
  Until it goes, each answer waits for all the lender's earlier deeds.
- **The borrower's plea** (4), and **rule 7's ban on lending,** which a deed that is not in the book needs no rule for.
- **Seconds and budgets in a hold, heads by receiver, and nearly all of rule 8,** by [holds on a place](holds.md).
