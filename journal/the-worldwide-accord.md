# The worldwide Accord

## Questions that one machine can't answer

1. **Does ledger 42 keep its promises through real power losses?** A process that is killed keeps its page cache, so no drill on one machine
   loses an unsynced write. The last such runs were before witnesses, earmarks and the offsite copy, each of which rests on a commit that must have reached the disk.
   Six small machines are the fewest on which some nations lose all their replicas while their borrowers and witnesses lose none.
