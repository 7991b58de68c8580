# Bug 631: a busy lender keeps no floor (open)

A model that tested the core found it on real processes. The floor counts the lender's own orders as room. So one that has used 30% of its share lends all the rest, and has nothing for new orders in a cut.
`TestALenderKeepsItsFloorBesideItsOwnOrders` shows it, and is expected to fail.

We tried subtracting the bookings in `kept`, with the count made afresh. That test then passed. In `bench/lending`, fill moved by at most 0.1 points on `smoke:1`, `crisis:1`, `random:3` and `random:7`.
It is not in the product, since three things are still to do:

- The saved count must follow every grant and cancellation, without a count of the whole fleet for each loan.
- The auditor's model of the floor has the old rule, and would call the new refusals needless.
- `TestAnOrderThatASurveyLeftOutIsNotRefused` rests on the old rule, and fails. We did not run the long tests or the drills with it.
