# Bugs 857 and 858: the operator's tools without most stations

A model that tested the clients found both on real processes, and another reported 858 as 872. Their scripts are in `bench/bugs`.

| bug | how it showed | cause |
|---|---|---|
| 857 | `boreal backup` gave up, though `GET /v1/backup` answered. | It first asked who it was, and then for a ready replica. Both wait for the stations. |
| 858 | The only critical alert was `BorealNoLeader`, which was false. It and `BorealReplicaDown` led to the steps for a lost disk. | Both read `boreal_ready`, which since the stations' quorum is also 0 at sound replicas. |

## Fix
**857.** The command and `Client.Backup` look for a replica by `GET /v1/rosters`, which waits for Raft alone, in ledgers 42 and 43 too.
`/readyz` had also made a backup wait for a nation that had just started, so the call now repeats a 503 by itself.
`TestABackupWaitsForNoStation` fails without the fix, and `TestABackupWaitsForANationThatHasJustStarted` holds the waiting.

Replicas that have all restarted still refuse a backup until they hear most stations, at both doors: their disks may lack the revocation of the caller's token.

**858.** The gauge `boreal_awaits_stations` is 1 at a replica that has its majority, is not stuck, and lacks stations. `BorealTooFewStations` fires on it, and the two older alerts leave that case out.
The report proposed exporting `copy.missing`. That is only the leader's word on its sending, and a replica also waits for stations after a start. A replica that is cut off keeps an old value of it, too.
`TestTheMetricsSayWhenOnlyStationsAreLacking` and two cases of `TestAlertsAreWellFormedAndFire` hold the fix. The script of 872 now runs Prometheus, where it worked out the old expression by itself.

## Cost
None. A replica of an earlier release lacks the gauge, and raises the alerts as before.
