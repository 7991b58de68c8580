# Bugs 1375 and 1376: two more seeds of 20,000 (open)

The rules of `944b1113` were played on 20,000 ordinary seeds from 71000000 on, and 2,000 treacherous ones from 1000071000000 on. Two of the ordinary ones failed. Neither has been traced, and no fix was tried. Whether earlier commits have either fault is not known.
If a change makes a seed play another run, replay it at that commit with `boreal simulate --story --seed N`.

## Bug 1375: an order in a blackout ends `missed`

In seed 71002420, order 18 of nation 0 was sealed at t=5332, for t=7726 on satellite 2. At t=6890 that satellite's pilot closed it from 6889 to 9391, and it was retired soon after.
The order did not run, which is right. But it ended `missed` at t=13124, and should have ended `blackout`.

**Expected to fail.** `TestAnOrderInABlackoutEndsWithThatReasonInSeed71002420`.

## Bug 1376: a run grants nothing

Seed 71008666 has shares of 1, 100 and 1, and two satellites. The large nation gives much of its quota away, and is revoked at t=1317. None of the 149 orders was granted, so `enough_happened` broke.
The commonest reasons were `not_replaceable`, `partner_unreachable`, `batch_refused` and `revoked`. That may be only an unlucky run, but we have not judged each refusal.

**Expected to fail.** `TestSomeOrderIsGrantedInSeed71008666`.
