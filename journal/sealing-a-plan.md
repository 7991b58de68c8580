# What goes into a station's plan

## The problem
Owners share a contact's bytes and don't talk to each other. A segment is signed whole, so it can't be trimmed.

## The rule
A segment within its owner's share always goes up, shortest first. Larger ones take what is left, the least greedy
first, but never the last quarter of the contact. Without that reserve one owner could fill the link, and a satellite
in safe mode could never hear the majority that it needs. Replies, and late bookings at a station that was down, are
charged to the owner's share of what the plan left.

Sealing waits for no disk. Bookings are saved a second later, off to the side, since owners can send them again.

## Measured
With 60 stations at 60 times real speed and no orders, on a busy 32-core machine, 758 plans were sealed in
30 s. Each was sealed within the mission second of its cutoff. Those whose cutoffs had passed at the start were sealed
late, in the first 2 mission seconds.

Without orders it is still not idle: that fleet makes 26 passes a wall second, and owners and stations trade 1,700
heartbeats. The 240 satellites took 0.14 of a core and the 60 stations 0.42. With the whole Accord confined to two
cores, on a machine that was overloaded by other work, they took 0.33 and 0.49. A profile of a smaller Accord shows
no hot spot of ours: system calls, the scheduler and TLS handshakes lead it.
