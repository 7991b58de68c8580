# Bug 1120: many lifted blackouts close all the time between them

**Found by** CI, which refused `42a54b62` for it and for nothing else. It is seed 2313295029, one of the new ones that each run draws.

**How it showed.** `working_nations_grant` broke: an order within its nation's own quota was refused `blackout`, for a time that no blackout had ever closed. The refusal could be tried again.

**Cause.** Since the fix of bug 510, partners keep a lifted blackout closed until the satellite confirms the lift. To bound that list, more than eight spans were joined into one, from the first start to the last end.
Spans that were long over counted too. In the seed, the pilot's station was in an outage while it announced and lifted a dozen blackouts, and so six hours were closed.

**Fix.** Spans that are over are dropped. The bound is now more than a horizon can hold, and only those beyond it are joined. So the list is exact for every window that can be ordered when it is made.
**Cost:** a partner keeps up to 16 spans more than a horizon has ten minutes, where it kept 8.

**Tests.** `TestManyLiftedBlackoutsCloseNoTimeBetweenThem` and `TestSeedsThatShowedBugs/1120` fail without it. `TestAPilotsLiftsTakeBoundedRoomAndAllStayClosed` holds the bound.

**The lesson.** Two seeds of 20,000 were known to fail, and were handed in untraced. CI draws 300 or more, so that was a risk of some percent. The seeds are still drawn afresh, since they find real bugs.
