# Bystanders take deeds as hearsay

## The problem
Every nation checked five signatures on every deed, so a deed's cost grew with the Accord. In the profiles of the collapse at scale that was 22% of the replicas' time.
The plan was that only a deed's parties should commit and check it.

A profile of a cut-down `large` (16 nations of one replica, 1,768 orders, 1,215 deeds, three busy cores) split a deed's cost over all nations:

| for one deed | ms |
|---|---|
| nations check it as they read its giver's log | 6.6 |
| its giver, its witnesses and its receiver sign and check pleas and answers | 1.2 |
| all nations apply it and its arrival | 0.3 |
| all nations add chunks to their copies of the logs, timetables included | 0.3 |

**Two guesses were wrong.** Followers never checked deeds: the leader does, and says so in the command. And a bystander's commit costs next to nothing, since
it [rides with a tick](bystanders-hear-with-the-tick.md). So the signatures were the whole matter.

## Options
| option | verdict |
|---|---|
| **Hearsay: a bystander puts a deed in its book unchecked, and checks a whole slot when it receives there** | Chosen |
| The same, but check only what the nation's own credits rest on | Not built. By the deeds of `bench/lending`, each would be checked by 1.7 nations of 32, against 4.4 by whole slots and 31 before; in `crisis` by 3.2, 4.2 and 6. But an order's backing counts places in its slot's deeds, and dropping a forgery from among them would move those |
| Bystanders commit no deed, and keep it in the mirror | Not built. It saves at most the last two rows above, or three times that with three replicas. But each replica would then follow and check every authority log's heads, which only the leader does now, and a head costs more to check than a deed to apply. Lists, holdings and quotes would need a second book |
| One countersignature for a whole plea, over a tree of its deeds | Not built. That run had 4.4 deeds to an ask, so a plea has about as many. It would save at most three quarters of the second row, 0.9 ms. Each deed would carry 64 to 96 more bytes to its satellite, where small nations lack room already, and satellites of wire 13 could not read it |
| Check one signature of the five, by lot | Not built. A liar gets past four bystanders in five |
| **A giver stops checking a plea's answers at a quorum** | Built. It checks four countersignatures of six. That saves 0.15 ms a deed. A borrower still checks all that are delivered, which took 0.02 ms a deed |

## The rules
1. A deed from its giver's log is hearsay only if the book applies it at once, and its slot has no waiting deed and no deed to the nation. Its mandate must be the live one, and its hour not over.
2. Before any checked deed is saved, its slot's hearsay is checked, and forgeries are dropped. What rested on them waits, and is fetched. So no credit of the nation's rests on hearsay, and no forgery makes it refuse a true deed.
3. A receiver's word that a deed has arrived now has a digest of the giver's deeds in that slot. Hearsay is checked if no such word confirms it within 5 s, and at once if a word differs. A receiver of wire 13 gives no digest, so its deeds are checked as before, a second later.
4. A giver whose hearsay proves forged is reported, all its other hearsay is checked, and it is never believed again.

The leader does the checking, and commits what it found. It checks an order's slots while the ask crosses, so a loan waits for none of it. `Apply` checks only what came in between.
What earlier ledgers stored was all checked, and has no mark of hearsay, so it needs no migration.

| a liar tries | and gets |
|---|---|
| a deed with no quorum, to an honest nation | Its own quota seems to be that nation's for up to 7 s, once. A borrower that asks for a loan in that slot drops the deed at once: without that, its order waited over 5 s. One that only surveys may wait those seconds for a final refusal, as it does for any lender that stalls |
| the same, under the number of a true deed | The receiver's digest differs. The true deed is fetched from the receiver |
| the same, to an accomplice that confirms it | The two seem to hold other amounts than they do, and the deed is listed. Either could refuse loans anyway. Whoever gets any of that quota checks the slot |
| a true deed with a false signature | It stays until a nation needs it. That nation's loan then waits for a good copy, which a second ask or a fetch brings. This is the one delay that a liar gains, and it gains it once |
| a lying witness, or a relay | Nothing new. A witness's signature is checked wherever it matters, and a relay can't change a log |
| a false word of arrival | The slot is checked, as all were before |

## What the model showed
`spec/hearsay.pml` has a lying giver, an accomplice and an onward loan, in 7,432 states. It finds each of seven planted mistakes.
It first failed on a rule that was older than hearsay. A waiting deed's grounds were fetched only from its giver, so two liars could hide for good what an honest receiver holds. They are now asked of that receiver too.
The model leaves out energy, revocations, restarts and time. The simulator's treacherous runs have those, and their lender now publishes forgeries.

## A failed try
Doubts were first settled after one or two seconds. On three overloaded cores the receiver's word was later than that, and the bystanders checked nearly all deeds after all: 6.9 s of processor time, against 7.7 before.
That is the load at which the saving matters, so they now wait 5 s. Under a load that makes the word later still, they are back at the old cost.

## What it gains
These count the nations that check a deed, apart from its giver. They are from `bench/lending`, with its hearing patched to go by the new rules. `large` had 1,000 satellites, 600,000 orders an hour and 200 mission seconds, with its cut.

| workload | nations | deeds | before | only single deeds of a slot in a chunk | now |
|---|---|---|---|---|---|
| `large` | 8 | 2,490 | 7 | 2.0 | 1.2 |
| `large` | 16 | 4,462 | 15 | 2.7 | 1.5 |
| `large` | 24 | 7,330 | 23 | 5.6 | 3.2 |
| `large` | 32 | 9,873 | 31 | 11.2 | 5.4 |
| `crisis` | 7 | 4,352 | 6 | 4.8 | 4.5 |

What still grows is the nations that receive in a busy slot. The first version checked any chunk's deeds that shared a slot, and with them the whole slot; the leader now tries them on a copy of it.
In `crisis` the asks (2,497), deeds and waits were the same as without hearsay, since a deed enters the book at the same moment. Commits for a deed are as before: a bystander spends none.

On real processes, the profile's drill was played once before and once after, on 11 cores of a busy machine. Both kept every promise.

| 16 nations, 1,768 orders | before | after |
|---|---|---|
| deeds; asks | 1,326; 258 | 1,323; 265 |
| all nations check deeds, s | 8.8 | 0.4 |
| they sort and apply them, s | 1.0 | 2.3 |
| givers check their witnesses' answers, s | 0.7 | 0.5 |
| replicas' processor time for an order, ms | 74.1 | 70.8 |
| p99 on a nation's own quota; on borrowed, ms | 46; 140 | 19; 135 |

Most of an order's cost there is the nations' idling, and single runs differ by more than those last two rows do. On three overloaded cores the checking fell from 5.6 s for 832 deeds to 0.6 s for 1,100, so the 5 s hold under such a load.
Applying hearsay costs more than applying a checked deed did, and every replica does it. A search for padding and a read of the store were taken out of it afterwards, and that was not measured.

The first 3,000 s of `crisis`, with three replicas on the same cores, gain nothing: checking fell from 3.1 s to 1.9 s, and sorting and applying rose by as much. Every promise held.

| | before | after, while the host stalled for 9 s | after, again |
|---|---|---|---|
| asks | 656 | 623 | 653 |
| the median loan that an order awaited, ms | 142 | 166 | 139 |
| worst p99, ms | 137 | 159 | 137 |
| replicas' processor time for an order, ms | 7.3 | 7.7 | 7.1 |

None of this was timed on a quiet machine.

## A quote that hid the floor
`TestAForgedDeedDelaysNoLoan` took 280, 440 or 520 ms, against a limit of 500. Hearsay was not to blame: the forgery was gone before the first answer came. **The cause was a general one of second asks.**

A lender's quote left out its floor only if the floor had just barred a loan, or in a survey. After a loan that was made, it named all that was free, and so replaced a true quote with one that was too large.
Here the lender said 63,000 J, lent 21,000, and said 63,000 again. The borrower asked for that, and a loan that the floor bars brings nothing. Each such ask cost a round trip of 80 ms, and the next small loan hid the floor again.
Whether the borrower planned with the false quote depended on which of two answers of the same instant it read first.

The quote that follows an order's loan of energy or storage now leaves out the budget that the floor keeps. That costs the lender one more count of its floor for such a loan, which was not timed.

| runs that took | 280 ms | 440 ms | 520 ms |
|---|---|---|---|
| before | 21 | 14 | 10 |
| after | 210 | 0 | 0 |

It matters only where a floor binds, as in this fleet of two satellites. `bench/lending` prints the same asks, deeds and waits as before for `smoke:1`, `crisis:1`, `random:3` and `random:7`.
The other way was to lend as much as the floor allows. That was not built, since it would move quota for orders that are then refused.
The quote after a loan still doesn't say which *seconds* the floor keeps, and the quote after a guess, or after a loan of seconds alone, still ignores the floor. Those can cost a second ask in the same way.

## What is left
- A deed and its arrival can each cost every nation a check of a log's head.
- A deed that comes before its grounds is checked, with its slot. That is common in a backlog, whose logs are read side by side.
- In a crisis among seven nations most are receivers in the busy slots, so nothing is saved there.

## A lead: a long backlog of deeds
At 944b1113, one run of `bench reunion` had its partners' deeds only after **250 s**, where an earlier release took 105. The leader used 476 processor seconds, and each follower about 165.
The host was busy, and we have not played the two in turn. So we don't know whether hearsay, the host or another change is the cause.
