# The reference scheduler, and workloads that test what they claim

Fill divides by what a reference grants, so a weak reference would flatter us. A workload that needs no borrowing
would too.

## Where the definition left room
- **Budgets during a cut.** Charging each order to particular lenders would need a rule for choosing them. Instead a
  side may spend its shares less what its nations have spent, and never more than the satellite has left.
- **One broken link** is not a cut while there is a way round it. Process faults don't slow the reference at all.
- **Cancelled and revoked orders** are left out on both sides if either side withdrew them. Otherwise the two sums
  would be over different orders. A revoked nation's quota stays in the pool, although Boreal freezes it.
- **Held orders.** Acknowledging one at its last cutoff changes nothing while the sides stay the same, since any
  later order has missed the same contacts. So the reference does it only when the sides change, and plans
  contacts only as far as the next one.

A naive twin tries every second and keeps a mark on every held order. The two agree on 300 random workloads. At
first they differed on queued orders whose range had already lapsed when their nation was revoked; both were wrong.
The PostgreSQL peer, written separately in SQL, filled 1.000 of the reference over half an hour with no cut.

On a busy machine `crisis` takes 0.5 s, `crisis-10x` (1.5 million orders) 6 s, and `large` (5.9 million) 104 s.

## What was wrong with the first workloads
- The hungry nation sent 90% of the hot orders. Never borrowing then filled 0.66 of the hot satellites, because the
  other 10% nearly used up the partners' own shares. They weren't idle at all. At 98% it is 0.32 to 0.37 (ten seeds).
- `smoke` filled 0.91 to 0.95 with no borrowing. With 900 hungry orders an hour instead of 400, it is 0.50 to 0.64.

An imager's energy pays for about 250 typical orders an hour, so `crisis` asks for over four times what its hot
satellites can do, even with ranges that reach hours ahead. `crisis-tight` keeps the 80% and lowers the load to 8,500
orders an hour. Its hot demand is then 0.91 to 1.00 of what those satellites serve in `crisis`. Tests hold these
properties, and that `return` gets its 5,000 grants (5,372 to 5,928) and all of `burst` fits its share.
