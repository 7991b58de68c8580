# Bug 356: a slow disk was taken for overload, and kept a wiped replica away

## How it showed
Three whole drills at once filled one disk, so that commits took 100 to 300 ms. `crisis` fell to 350 answers a second, with waits of 50 s. In `chaos` a wiped replica broke the ten seconds.
We reproduced both on disks in memory, with four fsyncs in five delayed by 50 to 250 ms.

## Admission
It allowed an order 100 ms and twice the quickest recent commit. That suits a disk that is always slow, and a test showed so. But a crowded disk is quick now and then.
So the limit fell to its least, 64 orders a replica, which at half a second each is the 350. That shortened nothing, since any number of orders share an fsync.

Now the replica times its log's fsyncs, and allows four of them for a commit, and three commits for a loan. It times only the system call. A whole save also waits for processors, and allowing for that would let overload excuse itself.

| `crisis --seed 3551 --ends 3000`, ten cores, one run each | median: own, borrowed, refused | worst p99 | unanswered |
|---|---|---|---|
| before | 0.3, 6.7, 12.9 s | 22.2 s | 104 |
| after | 0.3, 0.9, 0.5 s | 2.1 s | 0 |

A replica knows only its own disk. If that is quick and both others are uneven, it still holds back, and clients go to the others.

## The start
Pebble makes a store with a long series of fsyncs, one for each format that it passes through. A wiped replica makes three stores and a mirror.
Nothing names such a store until it is whole. So the three are now made without syncs, and then all their files are synced side by side.

| after a wipe, one run each | answers | is ready | violations |
|---|---|---|---|
| before | 12.7 s | 18.1 s | 15 |
| after | 7.3 s | 8.3 s | 0 |

About 50 fsyncs in a row are left: 18 for the mirror, and 7 for each opening of a store. So the ten seconds still need a disk that syncs in about 200 ms.

## Tests
`TestNothingIsTurnedAwayThatCouldBeServed` has an uneven disk. `TestANewDiskWaitsForFewSyncsAndSurvivesAPowerCut` counts the waits.
