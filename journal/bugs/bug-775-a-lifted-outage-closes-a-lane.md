# Bug 775: an outage that was lifted left a lane closed 50 minutes early

A model that tested the core found it, 3 runs of 3. Stations were closed for three minutes, and an order before a held one was then refused `behind_lane`.

**Cause.** Contacts that were called off didn't count, so the held order was acknowledged, which can't be undone. The fixes of bugs 632 and 701 had left that case.

**Fix.** They count for that decision.

**Cost.** In an outage a held order gets its lane number no sooner than without it.

**Test.** `TestAnOutageThatIsLiftedClosesNoLane`.
