# Bug 940: the console said "Announced" and closed nothing

A model that tested the clients found it on real processes, in 3 runs of 3.

**How it showed.** An announcement got 503 but took effect, and `boreal open` lifted it. A later press of Announce said "Announced". There was no blackout, and an order in those hours was granted.

**Cause.** The page keeps an unanswered write's id without a limit, so the node took the press for a copy. The page didn't look at the answer, which listed no blackout.

The script is `bench/bugs/940-announce-repeats-a-lifted-write`.
