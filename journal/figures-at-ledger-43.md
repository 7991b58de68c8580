# Figures at ledger 43

All ran on 32 cores with real fsync, at `aac4a111` unless another commit is named. Only bug 420's fix came later. The seeds were drawn beforehand.
[The manual](../docs/performance.md) has the method and the main table. Waits are in ms.

## In turn with `164d889`
Both played the same files.

| workload, seeds | worst p99 of `164d889` | of `aac4a111` | processor seconds of `164d889` | of `aac4a111` |
|---|---|---|---|---|
| `crisis` 9700 to 9702 | 177, 181, 180 | 92, 92, 92 | 1162, 1144, 1078 | 914, 899, 885 |
| `crisis-many` 9703 to 9705 | 1053, 1309, 1261 | 97, 299, 96 | 1296, 1191, 1324 | 932, 1169, 961 |
| `exact` 9706 to 9708, on a crowded host | 2360, 1108, 308 | 242, 955, 139 | 630, 700, 625 | 613, 549, 576 |
| the same again, on a quiet one | 267, 263, 266 | 96, 97, 99 | 599, 567, 622 | 468, 491, 543 |

In a quiet run, the virtual processors wait for the host 1 to 14 s in all. They waited 1,125 s during the 299, 264 s during the 1261, and 102 to 1,567 s in the third row.
Processor time fell by a fifth, where the target was a half.

## `random`, to mission second 3,000

| seed | worst p99 | its class | fill: overall, hot, worst nation | needless |
|---|---|---|---|---|
| 9720 | stopped after 110 s, with no report | | | |
| 9721 | 180 | borrowed | 100.6, 98.6, 89.8% | 0.13% |
| 9722 | 677 | refused | 98.1, 100.2, 90.1% | 2.1% |
| 9723 | 117 | borrowed | 99.9, 99.6, 99.8% | 0.02% |
| 9724 | 175 | borrowed | 91.4, 90.8, 85.8% | 0.07% |
| 9725 | 183 | borrowed | 84.5, 83.3, 76.3% | 0.14% |
| 9726 | 239 | borrowed | 96.6, 96.7, 90.5% | 0.04% |
| 9727 | 1,634 | refused | 95.0, 96.5, 87.1% | 0 |
| 9728 | 265 | refused | 97.0, 96.9, 98.1% | 1.5% |
| 9729 | 167 | borrowed | 99.8, 99.8, 99.7% | 0.09% |

No promise broke in the nine. We did not trace the low fills. Seed 9725 has six cuts, but 9724 has none.

## Other runs
- `crisis` 9700 to 9702, to mission second 1,500, in turn with `cb3f8df`: a worst p99 of 90, 89 and 89 against 287, 297 and 288, and a fill of 99% against 62 to 64%.
- `leaders` 9604, whole, at `148d975f`: a worst p99 of 105, and a longest wait of 1,079.
- `chaos` 9603, likewise: no violation, a worst p99 of 8,428, and 99.0% of grants ran.
- `reunion`, in CI at `7337a725`: claims were in after 4.9 s, and deeds after 80 s. Four orders of 8,038 failed meanwhile.

## Ledger 42's table

Each row is one whole drill at `3249a1bb`, on a seed that nothing was tuned to. The Accord has seven nations of three replicas, 240 satellites and 60 stations, with real fsync,
and a mission clock at 60 times real speed. All of it ran on an AMD EPYC virtual machine with 32 cores and nothing else to do. Waits are wall milliseconds. No promise broke, and no cutoff was missed.

| workload, seed | worst p99 | its p99.9 | p99 on quota already held | longest | orders that waited a round trip | fill: overall, hot, worst nation | needless refusals | ran | cores |
|---|---|---|---|---|---|---|---|---|---|
| `crisis` 9400 | 94 | 143 | 12 | 356 | 0.7% | 99.0, 97.5, 96.9% | 0.014% | 99.99% | 5.3 |
| `crisis-many` 9401 | **156** | 347 | 13 | 923 | 1.9% | 99.0, 98.4, 97.6% | 0.011% | 99.99% | 6.4 |
| `exact` 9402 | 99.6 | 105 | 8 | 216 | 30% | 100, 100, 99.8% | 0 | 100% | 5.9 |
| `plans` 9403 | **158** | 198 | 35 | 205 | 89% | 100, 100, 100% | 0 | 100% | 2.9 |
| `region` 9404 | **151** | 214 | 30 | 711 | 3.3% | 99.1, 100.8, 97.8% | 0.014% | 99.99% | 6.6 |
| `physical` 9406 | **194** | 252 | 32 | 628 | 6.2% | 97.7, 97.2, 94.0% | 0.010% | 99.99% | 7.6 |
| `random` 9405 | **335** | 6,431 | 54 | 13,964 | 24% | 100.4, 103.3, 97.0% | 0.65% | 100% | 16.8 |

`random` draws its own Accord and links, and differs greatly from seed to seed.
