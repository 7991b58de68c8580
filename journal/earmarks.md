# Earmarks: a borrowed grant in one round trip

**Given up,** for [bug 584](bugs/bug-584-a-grant-on-a-promise.md). Only ledger 42 has these rules.

The third design, after [holds on quota](holds-on-quota.md) and [holds on a place](holds.md). It came of a review of the second, by a model that had no part in either. [It was reviewed in its turn](earmarks-review.md).

## The problem
With direct delivery a loan takes three crossings: to the lender, to its witnesses, and back to the borrower. That is 120 ms before any commit, and the target is 100.
For two, the borrower must act on witnesses that haven't heard from the lender. So as it asks, it has them keep the lender from giving that hour of that satellite (a *slot*) to anyone else.

B borrows from L. The witnesses and the quorum are L's.

| ms | |
|---|---|
| 0 | B sends L the ask, and each witness a *word* that opens an earmark. |
| 42 | L commits the debit, answers with the signed deed, and pleads. Each witness commits the earmark, and says yes. |
| 86 | B commits the grant, on the *promised* deed. **The desk is answered.** The witnesses countersign, as they would with no earmark. |
| 130 | The deed counts at B, so the order can be sealed. B's next word leaves the earmark out. |
| 172 | It has ended at the witnesses. |

## What the review found
Holds on a place are safe, as far as this reading could tell. Of [the second review's mends](holds-review.md#what-changed), 2, 4, 5 and 6 are right, and are kept.
The other four are right too, but each mends a harm that one rule does: *a hold bars even the holder's own deed, until the holder has named it.* That rule buys an earlier end of the hold. It costs this:

| worked out for round trips of 80 ms | holds on a place | earmarks |
|---|---|---|
| the desk is answered | 90 ms | 90 ms |
| the same, if a yes is late, as when a witness's leader is frozen and another nation is cut off | 170 ms, after a timer | **130 ms,** with no timer |
| a grant has no proof for | 80 ms | **40 ms** |
| words for each loan | 3 | **2** |
| a witness keeps barred pleas in memory, and delivers later | for every loan | **never** |
| the borrower's ledger | three commands, tickets and named deeds | **one command,** and a list in the order |
| a witness keeps the slot for | **86 ms** | 130 ms, so half as many races again |
| the loser of a race | **130 to 170 ms** | 130 to 210 ms |

The main number always has a nation cut off, and five yeses of six then need every witness that is left. So what a late yes costs matters more than what a lost race does.

These were tried on paper, and dropped:

| idea | why not |
|---|---|
| Let the holder's deed pass, *and* end the earmark once it is recorded | Unsafe (`ENDS_ON_RECORD`). A liar has two witnesses record the promised deed, and three a small rival. Those two, and one that never said yes, then countersign the second away. |
| The word says what the deed must give, and any such deed ends the earmark | It stands for only 46 ms. But a deed names its predecessor by number and not by hash, so witnesses on rival chains can't be told apart. It is safe for just one deed, and a hungry nation has several under way. |
| Two borrowers share a slot, and each yes lists the other's wants | It removes the races on seconds, which are 0.05 to 0.21% of grants on `exact`. Budgets need one witness that has seen every holder, and so five yeses for safety and not only for progress. |
| A bare quorum of yeses | `BARE_QUORUM` still fails. A late fifth yes now costs no more than direct delivery, so there is little to gain. |

## The rules
The names in brackets are the planted mistakes that show why a rule is needed.

**Words.** A word lists all the earmarks that B wants of one witness, and releases any other. It is signed with the key that signs B's logs, and is numbered by that key's mandate, an epoch and a counter.
Holds were signed by each satellite's mandate, which made a stream of words for each. One key needs one stream, and no tickets.

**A witness** (`ledger/earmarks.go`)
1. It goes by B's newest word (`LAST_TO_COME`). Nothing else ends an earmark (`ENDS_ON_RULING`, `ENDS_ON_RECORD`), until the record of its hour is forgotten.
2. It commits an earmark before it says yes. It says no if another borrower has that slot of L's (`TWO_HOLDERS`), or B has 24 others, or has begun half a million today; if it would not countersign for L there;
   if B's mandate there isn't live, or L's terms refuse B; or if L's release is too old.
3. While an earmark stands, it records a deed of L's there only if that is to B, or B's word lets it *pass* (`PLEAS_PASS`).
4. A yes lists what it has recorded there (`NO_RECORD`), and names the mandate that L had when the earmark began (`REFRESHES`). It is signed, with the roll.
5. Its testimony about L doesn't clear a slot whose earmark began under a mandate that has ended (`DEEDS_ONLY`). It testifies again when that earmark ends, and L takes that (`FIRST_TESTIMONY`).

**The lender** answers as soon as the debit is committed, with all its pending deeds in the slot, signed (`LATE_ANSWER`).

**The borrower's leader** (`control/holder.go`)

6. It commits a new epoch before its first word (`NO_EPOCH`, `OLD_YESES`). It does so again if it can't tell what became of a grant that it proposed (`RELEASES_BLIND`).
7. It takes promised deeds only as one chain, which a copy of its page honours (`PASSES_ANY`). It lets those to other nations pass at once (`PASSES_WITH_GRANT`).
8. It grants on them once one witness more than a quorum has said yes (`BARE_QUORUM`), under the deeds' mandate (`ANY_MANDATE`).
   Each yes lists only deeds of that chain, beyond those that count already (`AFTER_UNCOUNTED`).
9. Every word keeps the earmarks of the orders that still await a deed, whichever leader, key or life granted them (`FORGETS_ORDERS`).

**The borrower's ledger** (`ledger/promises.go`)

10. It grants on promised deeds only in the present epoch, and only if a copy of its page honours them. They stay out of the book.
11. Such an order *awaits* the whole chain up to its own deed (`RELEASES_ON_COUNT`). It is not sealed until all of that counts, and expires if its window comes first.

**Why it is safe.** The yeses and any quorum share an honest witness. So while the earmark stands, the only deeds of L's to others that can count are those that B has seen. B's grants fit beside all of those.

**One rule of the controller's now bears on safety.** No release is committed, so the ledger can't tell that a proposal rests on a released earmark. The leader must not make one.
To commit each release would add a commit to every loan, and the ledger takes the leader's word for the signatures anyway.

## What was searched
    BOREAL_LONG=1 go test ./spec -run Earmark -v -all-searches

These hold, in exhaustive searches. The other 26 must fail, and do: 19 planted mistakes, 3 limits and 4 `REACH` checks.

| model | case | states | in CI |
|---|---|---|---|
| `earmarks.pml` | a lying lender and witness, with rivals in two places; a quorum of two in three | 870,273; 60,675 | yes |
| `earmarks_lender.pml` | L's mandate ends; two witnesses forget as well | 62,942; 486,900 | the first |
| `earmarks_borrower.pml` | B has a new leader; a new life; a thief | 9,046; 12,084; 16,485 | yes |
| `earmarks_waits.pml` | two borrowers race; one is cut off for good | 6,927,552; 7,143,399 | |

The last three were models of holds on a place, and were changed with the rules. The first is new, and is the first to search a chain with the real quorum.
None has budgets, a ruling on both parties, or nations of different releases.

## What building it changed
- **A nation takes its own word half a round trip late.** It is one of the witnesses. If it took its word at once, two borrowers within 40 ms would each deny the other a yes, and with a nation cut off both would lose.
- **No rule keeps a promise from a window whose last cutoff is near,** though we had meant to add one. The wait is 40 ms of the second's notice that every grant has, and the commit that brings the deed seals the order.
- **An order's backing is worked out again when its deeds come.** It names places on the page, and other deeds may have come first.
- **No earmark goes to a witness whose last answer is overdue.** The first drill ran while the machine's disk was saturated. Borrowed grants took 2,302 ms at the median, and 219 without earmarks a minute later.
  The load was not the same in both, so the cause is not proved. But a word costs each witness a commit, and gains nothing once it is late.
- **The loser of a race waited 452 ms,** until the lender repeated a barred plea at once. It now waits up to 210.
- **The limit rose from 8 to 24.** Orders for places spread over many slots. On `region:12` that took slow grants from 0.87% to 0.21%, and on `random:12` from 14.9% to 6.5%.
  A liar can then block 60 of a lender's 17,280 slots, where it could block 20. It can borrow all that is free in those anyway.
- **Replicas diverged,** in 4 of 40 treacherous seeds. A witness asks for the lender's release, which was kept in memory as well as on disk, and disowning a log deleted only the disk's.
- **A loan must cover the hour's overdraft too.** An order of 1 J, beside one that awaited a large loan in vain, asked for 1 J at a time. That was first judged too rare to matter, but one liar can cause it.
- **The planner took a promised deed's seconds for free, even those granted already.** The ledger turned such a window down eight times in 20 ms, and some 20 orders a run of `physical` were refused as `search_incomplete`.
- **Earmarks have a daily room.** Each one that begins moves the copy's log on, so a liar could have added some gigabytes a day to it.

## What it gains
Against direct delivery alone, which is the same commit with no epoch ever proposed.

In virtual time, with commits of 2 ms (`go -C bench run ./lending exact:521`). Seeds 511 were run before a barred plea was repeated at once, which bears only on the longest wait.

| borrowed grants | p99 without, ms | with | over 100 ms, % | longest without, ms | with | fill without, % | with |
|---|---|---|---|---|---|---|---|
| `exact:521` | 126 | **85** | 0.17 | 127 | 208 | 100.0 | 100.0 |
| `plans:521` | 126 | **84** | 0.00 | 126 | 84 | 100.0 | 100.0 |
| `crisis-many:511` | 126 | **84** | 0.60 | 745 | 904 | 98.0 | 98.0 |
| `region:511` | 127 | **85** | 0.09 | 208 | 615 | 89.0 | 88.5 |

On real processes, on ten cores of a machine that was badly overloaded. Each is one run of `exact`, cut to 25 or 30 s, so only the medians say much.

| | p50 without, ms | with | p99 without | with | cores without | with |
|---|---|---|---|---|---|---|
| seed 511, real fsync | 170 | 124 | 385 | 207 | 5.9 | 6.4 |
| seed 512, disks in memory | 151 | 113 | 327 | 218 | 5.1 | 5.6 |

## `crisis-many` is on the edge
Once lending stopped guessing at scattered seconds, 13% of its borrowed grants waited, where 8.5% had. Over 1% then took more than one round trip, so earmarks gained nothing at p99.
About half of those lost a race, and the rest asked twice. Most races are among the three hungry nations, for the last of an hour's budget.

A borrower is usually a witness, and so knows of another's earmark from 42 ms on. In virtual time:

| borrowed grants over 100 ms, %; their p99 | seed 521 | 522 | 523 |
|---|---|---|---|
| no earmarks | 13.10; 127 | 12.54; 127 | |
| earmarks | 1.16; 126 | 1.10; 126 | |
| a contested lender is the last to be asked for a budget | 1.17; 126 | 1.21; 128 | |
| and a window that needs no contested lender comes first | 0.92; 87 | 1.06; 126 | 0.95; 90 |
| **such a window first, and no budget from a contested lender if others' cushions will do** (`control/contested.go`) | **0.99; 96** | **0.97; 86** | **0.85; 85** |
| and no loan at all from one, for an order that has a later window (dropped) | 0.96; 93 | 1.02; 112 | 0.95; 87 |

Fill stayed within 0.1 point. Any change of the rules moves these shares by about 0.1, so **other seeds will fall on either side of 1%,** and real processes add their own delays.
Of 200 asks that went to a lender known to be contested, 125 are left.

Letting two borrowers share a slot would end those. But the second's earmark would then bar the deed on which the first has granted, so a third nation could cost it an acknowledged order.

## How it is tested
Seeds of the simulator from 1,000,000,000,000 have seven nations, a lender that tries to give each promised loan to another nation too, a witness that helps it, and a nation that loses its disks just after a promise.
After every batch, in every run, a quorum must keep the earmark of each order that awaits a deed. Five mistakes are planted in `treachery_test.go`.

One drill of `exact` (seed 513) cut off its three busiest nations five times, and killed or paused their leaders four times. Every promise held, no order expired, and no refusal named a holder.
