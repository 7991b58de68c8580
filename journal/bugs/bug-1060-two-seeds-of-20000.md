# Bugs 1060 and 1061: two seeds of 20,000 fail (open)

The simulator found them at `e2818840`, among the seeds from 6100000 on. Neither is traced, so either may be a mistake of the check. No fix was tried, and neither has a test.

| bug | replay | what it shows | ledger 43 |
|---|---|---|---|
| 1060 | `boreal simulate --seed 6112255` | `working_nations_grant`: an order is refused `no_pass`, though it fitted its nation's own quota. | Passes. The seed fails from the fix of bugs 840 to 843 on, which may only have changed the run's course. |
| 1061 | `boreal simulate --seed 6113680` | `cut_off_keeps_granting`: an order has no answer within 10 s, and is then refused `search_incomplete`. | Fails too. |
