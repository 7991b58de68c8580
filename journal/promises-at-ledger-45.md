# The check of promises, at ledger 45

A model that wrote none of the product played [the outside check](../bench/promises/README.md) at `09306524`, on the new seed 45101. It found [bugs 1530 and 1531](bugs/bug-1530-found-in-recoveries.md).
