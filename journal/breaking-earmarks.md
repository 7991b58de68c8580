# Breaking earmarks, and what came with them

**The question.** Earmarks, direct delivery, quicker elections, admission, flight notices, changes of the fleet and the check at a start were each tested as they were built.
Do they hold on real processes, when a fault lands inside a loan, and beside the last release? These runs were made without having written any of that code.

**The method.** Accords of two to seven nations and 6 to 24 satellites ran under `boreal up`, with 80 ms between nations, mostly at 180 times real speed. Their disks were in memory.
Desks sent three to five orders a second, mostly for exact seconds, besides those of each attempt. Every answer was kept, and compared at the end with the nations' lists and the satellites' logs:

- every grant is still there, with its serial and window, and partners list it;
- no two grants or runs overlap, no hour's energy is exceeded, and nothing ran twice;
- `ran` and `data` are true, and there is no crash or incident;
- a final `no_time` or `no_energy` has a cause among the grants;
- no earmark stands 12 s after the last fault.

The driver was a throwaway script, and is not kept. Each row was run once, at `e97ad22c` unless it says otherwise, so one that held shows little about rare races.

## What broke

| the steps | what desks were told | now |
|---|---|---|
| Cut a borrower 100 ms into a loan. A second nation asks for that hour, so its deed is barred. A third, of the last release, asks for other seconds 0.6 to 1 s in. | A final `no_time`, four times of four, for seconds that nobody had granted. A nation of this release was told the truth, twice of twice. | [Bug 301](bugs/bug-301-a-loan-that-stalls-during-its-ask.md), fixed. At `bcaaf5fd` all four get `witnesses_unreachable`, which can be tried again. |
| Be short of your own energy in an hour, and order exact seconds that a partner has granted. | `no_energy`, "and no partner would lend it", in one case with two thirds of the hour's energy unused. The refusal is right, but its reason should be `no_time`. Seen three times. | Open, as bug 310. |
| Upgrade the nations but no station, and add a satellite. | `timetable_pending`, to be tried again, for the three mission hours that we watched. `passes` lists contacts, and only the manual says to upgrade the stations. | Open. |

The first showed once in 31 faulted loans across releases, and was then made on purpose. It needs three borrowers of one hour, a fault and two releases.

Reading the code found two more:

- An ask left out what the nation's orders had overdrawn on a stuck promise, so a small order would have asked again and again. That was fixed before it was run.
- Only a pilot carries up the lifting of a blackout. That is now a stated limit.

## What held

| protocol | attempt |
|---|---|
| earmarks | 53 loans among seven nations, and 67 among four with the physical fleet. Each met a fault 35 to 130 ms in, for 0.2 to 3 s, while two more nations asked for that hour. The borrower, the lender or a witness was cut, reset, cut from one partner, killed or paused. All 1,192 orders were answered, and no grant expired. |
| | A drill of 1,761 exact orders, with 24 such faults. Every promise held, and no grant expired. Two retryable refusals were needless. |
| | 36 races of six nations for one hour: for the same seconds, for neighbouring ones, or for a fifth of the energy each. In half, a leader was killed or paused. The longest wait was 2.3 s. |
| | A borrower was cut for three mission hours with a `now` order on a promise, granted another behind it, and restarted. Both ran. Meanwhile third nations got retryable refusals that named it, and the lender used that hour. |
| | An order awaited 35,800 J from a lender that was cut. One of 10 J in that hour was granted in 193 ms. |
| rulings | With an order on a promise and its nation cut: a new key for the borrower, and for the lender; a revocation and reinstatement of each. A third nation then borrowed that hour. |
| a new life | The borrower lost its disk with an order on a promise. Its earmarks ended with the new life, and the loan went back. |
| | The lender lost its disk 95 ms into a loan. Nobody got those seconds again. |
| upgrade | Seven nations went from the program of ledger 41 to this one in turn, each while it was being asked for loans, with those 31 faulted loans in between. Bug 301 aside, nothing broke. A closure and a retirement were refused until all had upgraded. |
| elections | 45 kills and pauses in 80 s, some of two replicas and some repeated within 200 ms. None of 4,235 reads at another replica was stale. The longest wait was 1.05 s. |
| admission | 140 callers with one token got 195,000 grants in 35 s. There was no election until a leader was struck, which was done three times. Of 800 ids that got 429 none was saved, and of 800 that were answered all were. |
| flight | Five blackouts, five outages and four burns, half of them in a cut, with leaders struck, satellites restarted and one wiped (`ba17af20`). Nothing ran in a blackout, all four nations ended with the same 412 passes, and 519 orders said truly where their data came down. |
| the fleet | Add and retire a satellite with one nation of four cut, and leaders struck (`ba17af20`). Then found a ledger anew in a cut, with the old charter's file, and restore another from a backup older than the change. Both read back their orders on the new satellite. |
| rollback | All disks went back in a cut, just after a loan, with one station down. Then the same, with the only station that had the orders down. Each nation halted, gave no 404, and had the orders in its new life. |
| a pause | A whole nation stood still for 27 mission minutes, with orders in its sockets. It granted no past window, with no `Date` or with one of 2100. |

The rows on a borrower's long cut, the stuck energy, rulings, new lives and the upgrade had one replica a nation.
The loans among seven, the races and the upgrade were run again at `bcaaf5fd`, after the fix, with 96 faulted loans and 1,432 orders. Bug 310 showed again, and one refusal is unexplained.

## Wrong guesses, and loose ends

- We expected a pilot that dies 0.4 s after lifting a blackout to cost its partners' later orders. All five ran, probably since its segment was booked by then.
- We expected a copy that is read before the fleet's ruling to lose orders. The ruling is committed with each piece.
- After a new life, partners got 11 final `no_time` for seconds that nobody had granted. Each was in an hour in which the former life had lent, and so is `uncleared` for good.
  Nine more final refusals fell while a nation was revoked. We take those for its frozen quota, but did not trace them.
- In the second run of races, an order for 4 s and 4 J got a final `no_energy` after one ask. Nobody had its seconds, and partners had 47,604 J of that hour free.
  The fleet had two relays, and the other's hour was used up, so a floor may explain it. But one partner had lent only an eighth of its energy, so the refusal may be false.
- The runs on flight and the fleet were starved of processors, with waits of up to 20 s. In the first, 149 of 1,030 requests got no answer, eight orders were `missed`, and the lists of blackouts once differed, 8 s after a new one.
  In the second, one read of an order failed just after the new life, and its error was not kept. None of that was run again on quiet cores.
- Nine Accords on ten cores made loans take seconds, and those runs were given up unjudged. So was a first run of elections, whose list timed out.
- A quiet token's orders took about 0.5 s beside the flood, and one 4.4 s. They shared a busy client process with it, so that says nothing of fairness.
- Not tried: a true thaw, which takes a hypervisor; a rollback that goes unnoticed, and so two branches; a witness's rollback or new life while it keeps an earmark; a promise that outlasts its window;
  thieves and liars; cuts between one nation's replicas; slow or uneven links; slow disks and loss of power; data that is erased on board.
