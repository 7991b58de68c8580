# The worldwide Accord, with the causes of its collapse mended

## The question, written before the run

[At 39a8fefa](where-the-time-goes.md) the worldwide Accord collapsed, in a run that had no history and harmed no leader. The floor, the searches, bystanders' deeds, segments and elections have all been changed since.
Does `world` stand now, with its five million bookings and its faults, and where does its time go?

One machine can't tell. 108 replicas that each mirror five million claims don't fit its memory or its disk, and on crowded cores a limit of the design looks like a busy host.
We ask for 18 machines of 8 cores, a third fewer than before, and one for the drill.
