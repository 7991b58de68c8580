# Room on disk

## Pebble's logs
`boreal up` took 7.5 GB after seven minutes, nearly all in Pebble's log files. Pebble reserves 110% of a memtable for
every log, but a young store starts with a memtable of 256 KiB and doubles it. So it holds several logs of 18 MB, nearly
empty, and a replica has three stores. Pebble has no option for this, so our file system now ignores the request.

| | reserving | not reserving |
|---|---|---|
| nine replicas after 40 s, 30 of them a crisis | 1,008 MiB | 22 MiB |
| one client: median commit, ms | 1.15, 1.21, 1.27 | 1.24, 1.24, 1.26 |
| 96 clients: orders a second | 12,500, 12,000, 13,800 | 13,700, 10,300, 13,300 |
| batches: orders a second | 60,000, 61,900, 68,300 | 62,400, 58,500, 70,900 |

The commits are `BenchmarkPropose`, three runs of each in turn on a busy machine. The difference is within the noise.
Logs are still reused, so a busy replica will come to hold a dozen full ones.

## A partner that fills our disk
A partner could sign endless claims for the far future, which retention never reaches. The obvious cure is to refuse those
beyond the horizon. We didn't build it. A replica that is wrong about the time would drop honest claims for good, and the
liar could as well sign endless claims for today. So each partner has 8 GiB of the mirror, by Pebble's own estimate, and we
stop following its claims when that is full. Only the picture of the liar suffers.

Its authority log is worse, since that goes through our Raft, and had no limit but the link's. Refusing it would lose honest
deeds, so it is read at 128 KiB a second, after a first 64 MiB. That is still 79 GB over the seven days that we keep. It gives
an operator days in place of hours, and no more.
