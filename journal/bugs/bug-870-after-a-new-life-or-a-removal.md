# Bugs 870 and 871: after a new life, or a station's removal

A model that tested the operator's tools found each in 2 runs of 2. Their scripts are in `bench/bugs`. Its third find, 872, is bug 858.

**870.** A new life drops the nation's confirmed open votes, since `ledger/voices.go` disowns the old key's. Nothing said to vote again.
The votes must end. A new life is how a nation disowns a site that a thief may hold, and such a site signs votes, and writes them to the copy, with the same key. So nothing tells the administrator's votes from a thief's.
The fault was the silence: `boreal recover`, the runbook and the table of a new life now say to cast them again, as the steps for a new key did. The script still shows that the votes end.

**871.** A station that is closed with no end and then removed stays in every list of outages, and `open` is refused (`ledger/closures.go`).
It is no longer listed. `TestARemovedStationIsListedAsClosedNowhere` fails without that.
