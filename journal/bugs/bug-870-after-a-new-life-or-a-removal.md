# Bugs 870 and 871: after a new life, or a station's removal

A model that tested the operator's tools found each in 2 runs of 2. They are open, and their scripts are in `bench/bugs`. Its third find, 872, is bug 858.

**870.** A new life drops the nation's confirmed open votes, since `ledger/voices.go` disowns the old key's. Nothing says to vote again.

**871.** A station that is closed with no end and then removed stays in every list of outages, and `open` is refused (`ledger/closures.go`).
