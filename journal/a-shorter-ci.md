# A shorter CI

`.ci/run` took 50 minutes on 32 cores, with most of them idle. The five drills last 25 by their own clocks, and [one disk can't carry three](two-drills-at-once.md).
So the drills still play in turn, and the other stages are fitted around them.
