# Counting the refusals that need not have been

All but the last section was worked out at `ff3034a`, and its figures are from there.

**The problem.** Fill says how much was lost, but not which order or why, and it can pass 100% while orders are refused
beside idle quota: the simulated `region` filled 100.9% with 11.2% of its orders refused needlessly. To judge one refusal, the auditor
must know who held and had claimed what during one particular second, and the record didn't say when quota moved.

## Dates
Pulses bound a deed's debit only to within a second or more, which is as long as the span being judged, and say nothing of its
credit. The ledger's mission time would do at 60 times the wall clock, but at real speed it too is a whole second wide. So each batch
carries its proposer's wall time, and a deed is saved under a key that ends with it, which costs no further write. Replicas propose
side by side, so these dates can be slightly out of order; the auditor lets no second leave a nation before it came.

Grants from the queue, late acknowledgments and endings on board happen while no client looks, so the final list now has those
dates from each order's history. They are whole mission seconds, and are rounded so that a claim lasts longer.

## Where the definition left room
- **Quota on its way is nobody's.** Taken literally, that would let a nation ask for the only window, refuse the order without waiting,
  and be excused by its own ask. So a deed made out to the order's nation during the span counts as that nation's at once.
- **A contact counts if its cutoff is a round trip after the answer.** The ledger wants a whole second, but that is its own choice, and
  a rule that refuses orders to improve `ran` is what the figure is meant to show. In the simulated `crisis`, 9 of 146,395 orders were needless `no_pass`.
- **The floor** is judged on the lender's account at the answer, with the least room that the rest of its fleet gave it during the span.

## Speed
Counting a floor across 200 imagers for each refusal and lender looked too slow, and sampling it once a second would be unfair in a
burst, so we built neither. A satellite's part changes only with a deed, a lane or a passing contact, so each floor is kept as one
timeline of differences, and is worked out only if some window passes every other test. For 312,591 orders of `crisis-10x`, three
quarters of them refused, the search took 0.5 s of processor time.

Orders by place were the real cost: 10.8 s in `region`, and 13.7 s more in the reference scheduler, most of it SGP4 for points that
the order before had needed too. The sky now shares those points and yields sightings one by one. The reference's `region`
fell from 13.3 to 3.6 s with the same grants, and the slowest of 30 seeds of `random` takes 4.3 s.

## Tests, and what they first missed
Each clause has a planted case on either side of its edge. One of them found a real mistake: a lender's spare energy was capped by what it
held at the answer, so a loan to the order's own nation was taken off twice.

A twin that keeps a copy of every second at every tick agreed on 16,100 random refusals. That proved less than we thought, since floors
decided only 100 of them. Of 22 mistakes then planted in the code, 18 passed every test, most of them in the floor. With more planted cases,
20 of 23 are caught. The other three concern the floor of a window's second hour, and two conditions on a deed that is on its way to the order's nation.

## Brought to this line
The search, its planted cases and its twin came over with slews, blackouts and fallen deeds taken out. A pending deed credits nobody.

Deeds are dated by the ledger's mission time, which the section on dates turned down. It needs no field in each batch, and at 60 times the wall
clock it is good to 17 ms. A debit counts from the start of its second and a credit from the end, so at real speed quota that moved within
a second of a refusal is taken for nobody's, and the figure is then too low. With uneven links a contact is still allowed only `rtt_ms`, which makes it too high.

## The auditor had another floor than the ledger
A drill of `random` seed 9305 had 364 needless refusals, 352 of them a final `no_time` or `no_energy`. In simulated time 312 refusals of that seed rest on quotes, and
each fits once the floor on seconds is taken out of them. So either lenders kept too much, or the auditor allowed too little.

The auditor had come from `ff3034a` with that line's floor. We audited the one record again after each correction.

| the auditor's floor | `no_time` and `no_energy` |
|---|---|
| as it came | 352 |
| a quarter of the whole share, and not of what is in reach ([bug 142](bugs/bug-142-a-floor-of-what-was-left.md)) | 329 |
| and what a lender has borrowed is no part of it ([bug 51](bugs/bug-51-a-lender-was-emptied.md)) | 1 |

We had been sure of the first cause, and it was the small one. All three nations borrow in that seed, so each held much that wasn't its own.
For the last refusal the auditor had the lender one window above its floor. The ledger nets budgets partner by partner, which takes just that one away, so the auditor is still a little stricter.
The other 12 are `no_pass`, with cutoffs 0.09 to 0.60 wall seconds away, where a grant needs a second.
