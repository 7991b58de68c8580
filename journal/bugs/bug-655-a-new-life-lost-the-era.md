# Bug 655: after a setting of the time, a second recovery dropped a blackout

A model that tested the operator's tools found it. A nation set its time, lost its disks, and in its new life replaced one blackout with another. After a second recovery the first was back, and the second gone.

## Cause
A ledger's version begins with its era, which counts the settings of the time. A recovery lost that, so all the new life's versions were below the former life's. The next recovery took the older list for the newer. By the code, stations also kept the former life's bookings.

## Fix
Closures and elements are compared [by their life first](bug-507-closures-that-were-read-late.md).
Each piece of the copy also has its version, and a ledger that reads one counts the eras that it has lost into its own versions.

We did not restore the era itself. Replicas take a change of that for an administrator's setting of the time, and satellites count eras for each mandate apart.

`TestANewLifesVersionsAreAboveThoseOfAFormerLifeWhoseTimeWasSet` fails without the fix. It costs ten bytes a piece.

## Left
Records of ledger 42 name no life. If the setting of the time, the first recovery and the change were all under that release, a second recovery still takes the older list, until that list is changed again. `TestTheLaterOfTwoLivesOfLedger42CountsThoughItHadLostTheEra` is expected to fail.
Marking them in the migration [caused a likelier loss](bug-682-an-old-backup-outranked-the-copy.md). The key that sealed a piece would not tell a list's life, since a new life sends the former's lists again under its own key.
