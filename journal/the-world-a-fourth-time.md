# The worldwide Accord a fourth time, and its knee

## The questions, written before the runs

1. In [its third run](the-world-a-third-time.md) `world` broke the ten seconds for partners' orders. [A return now costs less](a-return-on-crowded-cores.md). Does the promise hold at full size, on traffic that we have not seen?
   If not, where do the returning nation's seconds go? This time its three replicas are profiled, and their machines sampled.
2. Where is the knee? With no history and no faults, the peak rises in steps to ten times the target, and then falls to a third of it. Does the Accord answer 429 early, keep its promises, and recover within 10 s?

One machine can't tell, since 36 nations [don't start](lines-that-rest.md#the-start-of-world) on 32 cores. We ask for the same 27 machines of 8 cores, and one for each drill. The seeds are 9987 and 9988, and each is played once.
