# Loading lanes at once

**The problem.** The largest nation of `world` granted 23 s after a restart, and the target is 5. `Load` took 9 s of that in another measurement, with 1.85 million open orders.
The store has them by serial, so each went into a lane that was no longer in the cache.

| option | verdict |
|---|---|
| Save compact bookings for each lane | A second record for every change of an order, and a migration |
| Decode in parallel, and index on one goroutine | Decoding is only about a quarter of the work |
| **The store deals the orders out by satellite, and each shard fills its own lanes** | Chosen. The rules start no goroutine: a store in memory gives the same orders one by one |

`BenchmarkLoad` has 1.85 million orders on 5,000 satellites, in Pebble on a disk in memory. On three cores of a busy machine:

| | s |
|---|---|
| one goroutine, as before | 12.0, 12.1, 12.3 |
| eight, with parcels of 64 KiB | 2.8, 2.6, 2.7 |

That is more than three times as fast, probably because a parcel touches only a 64th of the lanes.

With real processes and 500,000 open orders, all three replicas were killed and started again on three cores, with their disks in memory. The nation granted after 2.4 s, in one run.
**The restart at full size has not been timed,** so we don't know what else was in the 23 s. `bench reunion --booked 5000000 --restart` would tell.
