# Bug 784: `upgrade apply` still stopped a nation of ledger 42 whose stations were down

A model that tested the operator's tools found it on real processes, 3 runs of 3.

The check of [bug 652](bug-652-an-upgrade-without-the-stations.md) is in the replicas, and those still run the earlier release. The command now reads the stations itself before it asks such a release.
It goes by what the leader last found, so a station that fails just then is missed. The nation then waits for it, and nothing is lost.

Test: `TestAnEarlierReleaseIsNotUpgradedWithoutMostOfItsStations`.
