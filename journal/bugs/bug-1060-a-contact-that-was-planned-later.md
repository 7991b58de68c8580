# Bug 1060: the auditor blames a nation for a contact that it planned later

**Found by** the simulator, in seed 6112255, one of 20,000 new ones.

**How it showed.** `working_nations_grant` broke: an order on an added satellite was refused `no_pass`, though the record had a contact of its nation's own in time.

**Cause.** The refusal was true. At that moment the nation had no contact with that satellite for seven hours. It gained them 48 s later, in the replans that follow the true orbits at the end of a run.
The simulator puts only the last plan on the record, and the auditor took each contact in it to have been known from the start. It made an exception for a satellite whose own orbit was in doubt, and here only another's had been false.

**A wrong guess.** The seed passes on ledger 43, so the fix of bugs 840 to 843 was suspected. That had only changed the run's course.

**Fix.** The simulator records when a replan gives a nation a contact. The auditor counts on that contact only for orders that were sent after then. Drills record no such times, and are judged as before.

**Tests.** `TestSeedsThatShowedBugs/1060` fails without it. `TestAReplanExcusesOnlyTheRefusalsBeforeIt` plants violations beside the excuse: a replan a second before the order, and one of other contacts.

**Checked** by a second model, which did not write the change. The auditor was wrong. In the seed, the two refusals came at 81 s and 88 s, and the only contact that it counted on was first planned at 130 s.
To see what the excuse costs, it asked of every answered order on a named satellite whether that had a plain window, leaving the lane's end aside. In 120 seeds from 6112000, a fifth of them with replans, the excuse took that from none of over 2,000.
Two small gaps are left. A contact that is planned, dropped and planned again is excused for its first spell too. And a replan whose answer is lost in a crash is not recorded, so the false blame can recur, far more rarely.
