# Bugs 857 and 858: the operator's tools without most stations

A model that tested the clients found both on real processes. They came with the stations' quorum, and are open. Their scripts are in `bench/bugs`.

**857.** `boreal backup` fails, though `GET /v1/backup` answers. It first asks who it is, and then for a ready replica, and both wait for the stations.

**858.** The only critical alert is `BorealNoLeader`, which is false, and leads to the steps for a lost disk. It reads `boreal_ready`, and no metric names the missing stations.
