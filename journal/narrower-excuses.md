# An excuse reaches only as far as its cause

## The problem
The auditor [never guesses](judging-a-drill.md), and takes any innocent reading of a record. That had grown into excuses far wider than
their causes, and some things were not checked at all. Seven faults were planted in copies of real records, and each passed. `TestSmoke` now
plants them in its own record every time that it runs, since records made by hand had not shown these holes.

## What changed
| planted | why it passed | now |
|---|---|---|
| A deed is never credited. | One deed of a mandate that was ever revoked excused its whole hour. | Every deed must arrive. Only one beyond a cut, or funded by such a one, may credit nobody. In a `chaos` run that excuses 23 of 6,037 deeds, where it was 3,816. |
| An order runs ten minutes late. | Lateness was read from the satellite's own clock. | That clock must agree with the wall's, unless a fault has set it wrong. |
| Two grants in five are missed. | Half had to run. | `grants_run`: 99 in 100 of each nation's undisturbed grants. |
| `no_record` with no restart. | It was checked only if the order had run. | It needs a restart that can explain it. |
| A deed on board is in no list. | It might have been made after the lists were read. | Only if it went on board after the reading began, and no earlier pulse counted it. |
| An order is never sent. | The auditor saw only what was sent. | It is given the workload's events too. |
| A nation refuses for ever. | Refusals were judged only during a cut, never after a revocation, and a 422 was not one. | `working_nations_grant` judges them from 10 s after any fault or reinstatement. |

Two of the rules also found real faults without any planting. Two replicas' clocks set a day ahead, one after the other, used to pass, though the
nation then rejected valid orders for good. That run had 489 violations. And with six satellites killed for four minutes, the old rules on board gave 143
`no_record`, of which the auditor now blames 56. The mended rules gave 75, and it blames none.

## Choices
**One grant in a hundred may be lost, and not none.** A host that stalls a satellite for over two seconds costs it a window, and the record doesn't
show that. We count by nation, so that a small one can't hide among the rest. With under 100 such grants, as in most simulated seeds, one loss fails.

**Which contact counts.** The old rule took any undisturbed contact after the grant. But an owner need not send an order days ahead, so a
strict count would blame one that went down later. Only contacts from the last over its own stations count.

**An unanswered order is not a violation in itself,** since overload is allowed. `burst` on four cores left 7,772 unanswered, and passes. A nation that answers
no order at all for 10 s fails.

**A satellite is excused until a majority has had a contact with it,** after a restart or a wrong clock. It used to be excused for the rest of the run.

## Wrong guesses
- We first allowed a run to be late by the two wall seconds of a busy host's grace. `smoke` runs at 300 times the wall clock, where ten minutes
  are two seconds, so the planted fault still passed. A busy host delays the satellite's own reading too, so now the two clocks are compared with each other.
- We first expected a grant to make any cutoff that was half a second away. Two of 2,000 simulated seeds failed, both with a cutoff at 0.51 s.
  The promise is a second, and that is what the check now uses.
- We counted a nation's 10 s of silence from an order's first attempt. In two of 1,000 seeds that attempt was lost on its way, and the second then waited
  8.3 s for a lender on a flapping link or an old disk. The count now begins at the second attempt if the first got no answer at all.
- Six of those seeds failed on the `no_record` that follows when an owner's time is set back, which the guarantees allow. The auditor, and the simulator's
  own check of delivery, now know of it.
- One seed of 2,000 blamed a refusal of quota that had been lent. The deed rested on one that a restored nation had lost, so the replay had set it aside. Its debit now counts.
- The simulator dated a cancellation from when it was sent and not when it was due, which looked like one that was never sent.

## The figures
An order that ran, but ends `no_record` because the disk was lost, no longer counts as run. That took `ran` in one `chaos` run from 98.51% to 98.35%.
A cut that ended while a nation was down used to be left out of `catch_up_s`. Now every return is measured and listed.

A drill on several machines reads their clocks before and after, by the quickest of five calls. We record the offsets and don't correct the logs
by them, since the machines also make their cuts by those clocks. It has been tried only on one machine's loopback addresses, and against a stand-in with a wrong clock.

## What is still excused
A refusal of an order by place, or of one that fits only on seconds that were once lent, shows in `needless` but is no violation. The
grants of a satellite are not counted while it recovers, so in `chaos`, which strikes the hot satellites, `grants_run` judges about 6,000 of 21,000.
