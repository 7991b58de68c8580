# Where the time goes with the stream

This is `boreal drill crisis --seed 9507`, played once and whole, at the brief's size, with the program of `88294494`. It had a machine of 32 cores and one disk to itself, but **the host withheld 13% of the cores' time,** so take the tails as high.
[The quiet runs](streamed-rounds.md#on-a-quiet-machine) are the figures to quote. Every promise held. The worldwide Accord was not played again; [its table](where-the-time-goes.md) is still that of `39a8fefa`.

**What it says.** The machine is half idle, so orders mostly wait. A typical loan is within 1.25 times its limit, and the slowest spend 300 of their 405 ms on lenders, which is more than one ask takes.
An order on held quota takes 8 ms against a limit of 0.33: 4 for its commit and 2.7 for the stations, one after the other, with all 81 flushing processes on one disk. So second asks and the commit come next.

## The report

147744 orders, scored or not, were due in 230.000 s of wall time. All were answered by 230.011 s, and the limit for that is 230.000 s.

| stretch | class | orders | limit, ms: p50, p99 | typical wait, ms | 90% | slowest 1% | longest | wait over limit: p50, p99 |
|---|---|---|---|---|---|---|---|---|
| whole run | all | 147744 | 0.33, 0.33 | 7.88 | 18.1 | 60.2 | 690 | 23.5, 125 |
| whole run | held quota | 55131 | 0.33, 0.33 | 8.29 | 19.9 | 45.2 | 198 | 25.0, 136 |
| whole run | borrowed | 959 | 121, 121 | 149 | 186 | 324 | 690 | 1.24, 60.4 |
| whole run | refused | 91654 | 0.33, 0.33 | 7.60 | 16.2 | 38.5 | 674 | 22.9, 116 |
| calm | all | 6525 | 0.33, 0.33 | 7.22 | 13.9 | 55.3 | 223 | 21.6, 91.4 |
| calm | held quota | 3889 | 0.33, 0.33 | 7.70 | 14.4 | 33.0 | 194 | 23.2, 99.6 |
| calm | borrowed | 51 | 121, 121 | 153 | 179 | 223 | 223 | 1.27, 57.1 |
| calm | refused | 2585 | 0.33, 0.33 | 6.57 | 12.1 | 26.8 | 202 | 19.8, 80.9 |
| peak | all | 59942 | 0.33, 0.33 | 8.30 | 16.2 | 38.0 | 674 | 24.8, 89.1 |
| peak | held quota | 23398 | 0.33, 0.33 | 8.13 | 15.2 | 27.3 | 143 | 24.5, 82.1 |
| peak | borrowed | 420 | 121, 121 | 150 | 169 | 236 | 423 | 1.24, 28.9 |
| peak | refused | 36124 | 0.33, 0.33 | 8.38 | 16.4 | 30.9 | 674 | 25.2, 93.1 |
| calm with faults | all | 5179 | 0.33, 0.33 | 5.49 | 9.22 | 15.9 | 405 | 16.4, 43.2 |
| calm with faults | held quota | 1801 | 0.33, 0.33 | 5.82 | 9.81 | 15.6 | 24.6 | 17.5, 47.1 |
| calm with faults | borrowed | 27 | 121, 121 | 142 | 151 | 405 | 405 | 1.17, 3.35 |
| calm with faults | refused | 3351 | 0.33, 0.33 | 5.26 | 8.60 | 13.7 | 160 | 15.8, 41.3 |
| peak with faults | all | 76098 | 0.33, 0.33 | 7.80 | 21.0 | 74.3 | 690 | 23.3, 155 |
| peak with faults | held quota | 26043 | 0.33, 0.33 | 9.00 | 25.8 | 57.2 | 198 | 27.1, 172 |
| peak with faults | borrowed | 461 | 121, 121 | 148 | 204 | 359 | 690 | 1.23, 74.4 |
| peak with faults | refused | 49594 | 0.33, 0.33 | 7.31 | 16.8 | 47.3 | 192 | 22.0, 143 |

**The limit.** Measured before the run, in ms: a flush 0.18, a local round trip 0.075. The workload adds 0 to a flush, 0 between replicas and 0 to stations, and has the links between nations.
An answer needs a round trip from the desk, and one save. A save is a flush and a round trip to the farther of another replica and the nearest majority of the nation's stations, as if both went side by side. A grant that awaited a loan also needs, for the farthest of its lenders: the way there and its save, and the quickest quorum of witnesses, each with the way to it, its save and the way back. A refusal needs no lender. Computing, bandwidth and faults count as nothing. A loan that was already on its way can beat the limit.

A grant is `borrowed` here if its nation lacked any of its quota when the order was sent. `peak` is while orders came at over half the rate of the busiest tenth of them, and an even load is all `calm`. `with faults` is while any fault was in force, anywhere.

| mean ms | all: typical | all: slowest 1% | held quota: typical | held quota: slowest 1% | borrowed: typical | borrowed: slowest 1% | refused: typical | refused: slowest 1% |
|---|---|---|---|---|---|---|---|---|
| the drill's own lateness | 0.49 | 2.63 | 0.51 | 5.07 | 0.48 | 0.75 | 0.47 | 3.10 |
| queued in the drill or its client | 0.12 | 0.39 | 0.12 | 0.90 | 0.12 | 0.11 | 0.12 | 0.40 |
| other earlier attempts | 0 | 0.017 | 0 | 0 | 0 | 0 | 0 | 0 |
| to the replica and back | 0.81 | 3.46 | 0.86 | 5.69 | 0.76 | 2.76 | 0.78 | 5.68 |
| admission | 0.072 | 0.15 | 0.083 | 0.30 | 0.084 | 0.072 | 0.066 | 0.12 |
| search | 0.020 | 3.25 | 0.026 | 5.49 | 0.98 | 1.61 | 0.019 | 1.20 |
| lender | 0 | 57.0 | 0 | 6.55 | 86.7 | 299 | 0 | 3.04 |
| witnesses | 0 | 32.1 | 0 | 0.98 | 49.5 | 72.3 | 0 | 0 |
| commit | 3.93 | 20.3 | 3.97 | 30.0 | 7.55 | 20.5 | 3.85 | 30.7 |
| stations | 2.44 | 10.2 | 2.70 | 13.9 | 2.70 | 7.33 | 2.29 | 17.6 |
| unexplained by the replica | 0.010 | 0.070 | 0.021 | 0.24 | 0.011 | 0.012 | 0.004 | 0.003 |
| **the wait** | **7.89** | **130** | **8.30** | **69.2** | **149** | **405** | **7.60** | **61.7** |
| orders; with a breakdown | 14521; 14521 | 1470; 1470 | 5453; 5453 | 550; 550 | 96; 96 | 10; 10 | 8984; 8984 | 885; 885 |

`typical` is the middle tenth by wait. An order with no answer counts until the drill gave up.

| the slowest 1% of | waited longest for | orders | with a fault on the nation or that lender |
|---|---|---|---|
| all | lender (most: ask, nation 1) | 870 of 1470 | 0 |
| all | commit (most: request) | 365 of 1470 | 11 |
| all | stations | 80 of 1470 | 2 |
| all | witnesses (most: nation 3) | 76 of 1470 | 0 |
| all | search (most: other_orders) | 36 of 1470 | 0 |
| all | the drill's own lateness | 19 of 1470 | 0 |
| all | to the replica and back | 18 of 1470 | 0 |
| all | queued in the drill or its client | 6 of 1470 | 0 |
| held quota | commit (most: request) | 350 of 550 | 11 |
| held quota | stations | 65 of 550 | 8 |
| held quota | lender (most: ask, nation 5) | 41 of 550 | 0 |
| held quota | search (most: other_orders) | 30 of 550 | 0 |
| held quota | the drill's own lateness | 28 of 550 | 0 |
| held quota | to the replica and back | 20 of 550 | 0 |
| held quota | queued in the drill or its client | 9 of 550 | 0 |
| held quota | witnesses (most: nation 4) | 6 of 550 | 0 |
| held quota | admission | 1 of 550 | 0 |
| borrowed | lender (most: ask, nation 4) | 9 of 10 | 0 |
| borrowed | witnesses (most: nation 1) | 1 of 10 | 0 |
| refused | commit (most: request) | 658 of 885 | 4 |
| refused | stations | 159 of 885 | 1 |
| refused | to the replica and back | 26 of 885 | 0 |
| refused | lender (most: ask, nation 1) | 22 of 885 | 0 |
| refused | the drill's own lateness | 9 of 885 | 0 |
| refused | search (most: other_orders) | 8 of 885 | 0 |
| refused | queued in the drill or its client | 3 of 885 | 0 |

| by nation, of 7 | half of them | 90% | the last | which is nation |
|---|---|---|---|---|
| its orders | 4862 | 62411 | 62411 | 4 |
| its last answer, s | 230 | 230 | 230 | 4 |
| its typical wait, ms | 7.82 | 8.15 | 8.15 | 4 |
| its slowest 1%, ms | 151 | 160 | 160 | 2 |
| its typical wait over limit | 23.0 | 24.4 | 24.4 | 4 |
| its replicas' cores: computing | 0.47 | 1.05 | 1.05 | 1 |
| in the kernel, or sending | 0.20 | 0.41 | 0.41 | 1 |
| their threads waiting for a core | 0.24 | 0.36 | 0.36 | 4 |
| MB/s that they wrote to disk | 6.39 | 28.5 | 28.5 | 1 |

| the last nations | slowest 1%, ms | which waited longest for | why |
|---|---|---|---|
| 2 | 160 | lender (most: ask, nation 1): 42 of 44 | waiting for others |
| 3 | 156 | lender (most: ask, nation 4): 44 of 45 | waiting for others |
| 5 | 153 | lender (most: ask, nation 0): 52 of 52 | waiting for others |

`a fault` was on it or its lender for most of those orders. `waiting for others` is for lenders, witnesses or stations. `more work` is twice the median nation's orders. On `a slower machine`, its replicas waited for a core longer than they ran, and twice as much for each second's work as the median nation's. `a full machine` had one of its replicas, and was idle for under a fifth of the run.

| stretch | machine, by how busy | cores | % of their time: computing | in the kernel, or sending | on disk | stolen | idle | % of wall time with a thread waiting: for a core | for a disk | Mbit/s sent | busiest nation |
|---|---|---|---|---|---|---|---|---|---|---|---|
| whole run | the only one | 32 | 16.6 | 11.0 | 9.26 | 12.7 | 50.4 | 9.54 | 18.8 | 0 | 1 |
| calm | the only one | 32 | 12.6 | 8.36 | 5.49 | 10.00 | 63.6 | 5.86 | 10.7 | 0 | 4 |
| peak | the only one | 32 | 18.1 | 11.8 | 10.4 | 12.5 | 47.2 | 9.93 | 20.7 | 0 | 1 |
| calm with faults | the only one | 32 | 14.0 | 8.48 | 6.86 | 6.72 | 64.0 | 5.91 | 12.0 | 0 | 4 |
| peak with faults | the only one | 32 | 16.9 | 11.5 | 9.75 | 14.4 | 47.4 | 10.7 | 20.5 | 0 | 1 |

The cores are those that the lab may run on. `on disk` is idle while a thread waits for one. Waiting and sending are the whole machine's, and loopback is not sending.
