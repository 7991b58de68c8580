# Remembering good signatures

**The problem.** A sweep of 20,000 simulator seeds took 25 minutes of 32 cores. A profile of twelve seeds put 41% of that in `ed25519.Verify`: every simulated nation checks the same deeds and heads.
A real replica repeats itself too, though less: it checks a record as it proposes it, as it applies it, and when another partner relays it.

| option | verdict |
|---|---|
| Fake signatures in the simulator | Not tried. Its liars and thieves would no longer meet the real check. |
| A cache that only the simulator installs | Not tried. It needs a variable that can replace the check, and gives replicas nothing. |
| One table of 16,384 hashes in each process, with no lock | Chosen. It keeps only good signatures, so a forger can't fill it. It takes 640 KiB at most. |

Forty seeds took 41.9 processor seconds before and 27.8 after, in one run each. What replicas gain was not timed apart.
