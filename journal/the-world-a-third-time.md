# The worldwide Accord, a third time

## The question, written before the run

In [its second run](the-world-after-the-six-causes.md) `world` waited 5.5 s, and partners' orders came late 58 times. Since then [bulk work goes last](bulk-work-goes-last.md), [claims cross in columns](five-million-claims.md),
[lines rest](lines-that-rest.md), and keepers flush [the log](a-recovery-needs-no-partner.md) too. Do the ten seconds hold now, and what is the tail made of?

One machine can't tell: 36 nations [still don't start](lines-that-rest.md#the-start-of-world) on 32 cores, even without their history. We ask for the same 27 machines of 8 cores, and one for the drill, and play the same file.
