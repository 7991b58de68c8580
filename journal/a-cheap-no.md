# A cheap no

**The problem.** [`place-bursts` 9731 had a worst p99 of 658 to 1,148 ms](figures-after-the-six-causes.md), and its slowest orders were refusals in the leader's search. `plan-uploads` 9734 had 331 to 346.
