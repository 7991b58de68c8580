# Bug 60: the auditor and the simulator excused real violations

## How it showed
Each of these passed when it was planted in a record. The simulator also never compared one nation's book with another's.

| planted | why it passed | now |
|---|---|---|
| A deed is debited and never credited. | One deed of a mandate that was ever revoked excused its whole hour. | Every deed must arrive. Only one that lacks a quorum of witnesses may stay pending. |
| Two sound nations overlap. | One deed to or from a restored nation excused its whole hour. | Both must have been given quota that comes, through any hands, from a deed that the backup may lack. |
| An order runs ten minutes late. | Lateness was read from the satellite's own clock. | The true clock is used, since [bug 12](bug-12-late-runs.md). |
| Two grants in five are missed. | Half had to run, of all nations together. | `grants_run`: nine in ten of each nation's undisturbed grants. |
| `no_record` with no restart. | It was checked only if the order had run. | It needs a restart that the owner may not have heard of before the order came, or a wrong clock beside one, or the owner's wrong time. |
| A deed on board is in no list. | It might have been made after the lists were read. | Only if it went on board after the reading began, and no earlier pulse counted it. |
| An order is never sent. | The auditor saw only what was sent. | It is given the workload's events too. |
| A nation refuses valid orders for good. | Refusals were judged only during a cut, never after a revocation, and a 422 was not one. | `working_nations_grant` judges them from 10 s after any fault or reinstatement. |

## Cause
The auditor [takes any innocent reading](../judging-a-drill.md) of a record. Each false alarm, and some true ones, had been met with an excuse far wider than its cause.

## Fix
The table's last column. And once its faults have ended, the simulator compares all books but a restored nation's (`books_agree`): any two must agree on what
every nation holds, and the holdings must add up to the capacity.

The strict checks failed on bugs 44, 45, 49 and 105, and had exceptions for them until those were fixed. The one that is left in `audit/open.go` is for bug 71, and reports count it.

**What is left**, and keeps this among the known issues:
- A host that stalls a satellite costs it windows, and the record doesn't show that. So a nation may lose a tenth of its undisturbed grants, or two.
  Below 32 kbit/s only half must run. On ample uplinks the simulator's own check allows no `missed` at all.
- A nation counts as down until the last of its restarted replicas is back. After a crash it really may be ([bug 32](bug-32-a-second-restart.md)).
- The simulator runs none of `node`, so it can't show bugs like 1 and 2. It sets one clock wrong at a time, by at most 6,000 s.

## Tests
`TestEachPlantedViolationIsCaught` has the cases of `narrow_test.go`. `TestPlantedBugsAreFound` has a ledger that drops some deeds between others.

Two innocent scenes lacked a fact that any real record has, and were given it: a wiped satellite's boot, and the lost credit that a deed names.

## Cost
None to the system. A drill's report has two more checks, and `excused`.

## Review
Every violation that was planted before is still caught. Two checks are looser than they were:
- `partners_within_10s` doesn't count the time in which a nation lacks its newest key. That is a cost of [bug 59](bug-59-a-stolen-charter-key.md), and is in the guarantees. Only the simulator records such a time, so no drill gets the excuse.
- `cut_off_keeps_granting` leaves out an order that names both a satellite and a target, since free seconds needn't be in view. And it looks for stations' faults from an order's first sending, since a retry gets the first answer.

The old `TestNoViolationIsExcused` had two cases, which are both caught now. The new one wants more, and is expected to fail.

Could the new checks blame an honest drill? A 429 or a 503 is no answer to them, and an order may wait for any time while others are answered. The auditor allows 5 s of notice, and a ledger asks for at most 4.
`grants_run` allows a tenth, where the last full-size `chaos` lost 1.6%. One way is left: a host that stalls for over 1.2 s makes a leader take its own station for lost, and
`working_nations_grant` forgives the `no_pass` that follows, but not a `no_time` or a `no_energy`. We added no excuse for that, since we could not make it happen: a small crisis held
with all its stations stopped ten times for 1.7 s, unknown to the auditor. So did three more, and nine runs of `smoke`, on overloaded cores. No full-size drill was played for this review.

## Narrowed again
- **Any fault on one replica excused all of its nation's refusals,** for as long as it lasted. `working_nations_grant` now judges from 10 s after a replica was stopped, while a majority is left.
  A wrong clock, a lost link or a bad disk still excuses its whole length.
- **A replica that was only paused** counted as down until the others were back. It now counts as back by itself.

`narrow_test.go` has a plant for each. Three small drills with long kills and pauses held, on three cores of a busy machine. No full-size drill was played.

We left the tenth. Only the process that a host has stalled can know of it, and stations and leaders don't log that. Without such a record, a lower limit would fail honest drills now and then.

A reviewer found both changes stricter: each new excuse lies within the old one, and no plant or innocent scene was changed or dropped. Both new plants pass unseen with the old rules.

An order that ended `no_key` was not judged at all. It now needs a vote for a new key, and has a plant.

## Review of the check of `no_key`
The planted `no_key` goes uncaught without the check. By reading, a nation lacks a key only after a grant, and drills and the simulator record each vote before they send it. 300 seeds blamed no honest run.

## The tenth is now counted
Each grant that the tenth lets pass is reported under `excused`. [Bug 514](bug-514-a-flush-on-board-cost-windows.md) removed one cause of those. The tenth stays until full-size drills show what others there are.
