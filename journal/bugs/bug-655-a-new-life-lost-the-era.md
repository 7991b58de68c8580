# Bug 655: after a setting of the time, a second recovery dropped a blackout

A model that tested the operator's tools found it. A nation set its time, lost its disks, and in its new life replaced one blackout with another. After a second recovery the first was back, and the second gone.

## Cause
A ledger's version begins with its era, which counts the settings of the time. A recovery lost that, so all the new life's versions were below the former life's. The next recovery took the older list for the newer. By the code, stations also kept the former life's bookings.

## Fix
Closures and elements are compared [by their life first](bug-507-closures-that-were-read-late.md).
Each piece of the copy also has its version, and a ledger that reads one counts the eras that it has lost into its own versions.

We did not restore the era itself. Replicas take a change of that for an administrator's setting of the time, and satellites count eras for each mandate apart.

`TestANewLifesVersionsAreAboveThoseOfAFormerLifeWhoseTimeWasSet` fails without the fix. It costs ten bytes a piece.

## Records of ledger 42
Those name no life. If the setting of the time, the first recovery and the change were all under that release, a second recovery took the older list.
Marking them in the migration [caused a likelier loss](bug-682-an-old-backup-outranked-the-copy.md). The key that sealed a piece would not tell a list's life, since a new life sends the former's lists again under its own key.

But a holder has its pieces in the order in which they were made. So the reader moves a setting into the latest era in which that holder has shown it, unless the holder has shown that very version before (`ledger/ledger42.go`).
`TestTheLaterOfTwoLivesOfLedger42CountsThoughItHadLostTheEra` now gives the pieces holder by holder, and passes. `TestAKeepersOrderSaysWhichOfLedger42sListsIsTheLater` reads them from a real keeper. No program of ledger 42 was run.

**Cost.** Each piece that is read back is decoded once more. If a life of ledger 42 began from a backup from before the setting, and sent its stale list to a holder that had only the later one, the stale one can now win.

## Left
If no holder has both lives' versions, the older still wins: the first life's then comes from an old backup, or from a holder that has been away since.
`TestTheLaterOfTwoLivesOfLedger42CountsThoughNoHolderHasBoth` is expected to fail.
