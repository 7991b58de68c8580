# Flat out: one thread decides, and everything else is moved off it

## The problem
The aim is three times PostgreSQL and half of a bare echo. We began at 18,400 grants a second. A profile of the leader
showed two things. HTTP took half of its time, about 70 µs an order, while its followers had three idle cores each.
And the one thread that applies the log took 26 µs an order, nearly half of it in Pebble's `Get`.

## What we did
Three replicas of 4 cores on an idle 32-core machine. These are single runs of 10 s.

| step | all to the leader | to all three |
|---|---|---|
| the baseline | 18,400 | |
| a write buffer and one iterator for each batch | 24,400 | 40,200 |
| `GOGC=400` | 27,700 | 44,900 |
| four batches in flight, not two; 2,048 connections to the leader, not 1,024 | 34,300 | 45,900 |

- **Any replica takes orders, so let them.** This was the largest step, and needed no change to the node. The client
  stays with the leader, which saves a hop, until 64 of its requests are unanswered there.
- **The buffer** keeps a key's last write, so a lane's state is saved once a batch. The ledger doesn't know of it.
- **A ballast of 96 MiB** took the place of `GOGC=400`, which had grown a replica to 1,177 MiB in a burst.
- **Reading ahead.** A batch's ids and receipts are looked up on several cores before it is applied. In alternating
  runs of 20 s: 51,600, 57,900 and 52,300 without; 56,400, 61,300 and 60,200 with. A burst's p99 was 34 and 39 ms
  without (and one collapse, below), and 50 to 91 ms with. So it may cost some latency.

We thought of letting the proposer look up ids and put the answer in the log. That would save two thirds of the
lookups, but a wrong answer would save an order twice. We didn't build it.

Wrong guesses: that more than two batches in flight would only make them smaller, and that redrafting hot segments
was a large cost (4% of the leader's time).

## The leader alone
We then blamed the applying thread. Wrong: it was busy for 40% of the time, and the leader used only 3.2 of its 4 cores.
Everything that had gathered was applied at once, so thousands of handlers woke together and came back together. The cores
and the log took turns. These are single runs of 7 s on one machine, where the echo served 93,400.

| step | 2,048 connections | 4,096 |
|---|---|---|
| before | 35,500 | |
| the log applied in slices of 16 KiB, each answered at once (kept) | 41,600 | |
| and read-ahead that never waits for a helper to start | 38,500 | 42,100 |
| and 16 batches of 256 in flight, not 4 of 512 | 40,700 | 43,200 |
| and, as a trial, no timer for each request and no reflection in the answer | | 51,100 |

The middle two gained nothing that we could tell from noise, and were dropped. With slices the cores are full, so only less
work helps. We kept both parts of the trial, done properly: a batch has one deadline for all its orders, and a plain grant
is written by hand, with a test that it matches the library byte for byte.

Alternating runs of 20 s on one machine, with its memory [warmed](a-backlog-waits-in-the-client.md):

| | a second | times PostgreSQL | of the echo |
|---|---|---|---|
| all to the leader, before (`c43c409`, 2,048 connections) | 34,400, 32,900, 32,700 | 2.3 | 0.36 |
| all to the leader, now (4,096) | 43,300, 45,200, 45,800 | 3.2 | 0.49 |
| to all three, now (4,096) | 64,000, 65,900, 66,500 | 4.6 | 0.72 |
| PostgreSQL, 8 s | 14,300 | | |
| the echo, 8 s | 81,700, 92,500, 92,000 | | |

More connections cost time: the leader's p99 went from about 110 ms to 150.

## What is left
The leader alone is just short of half the echo. About half of its time is in net/http and the kernel, outside our handler.

**We made granting faster and forgot sealing.** In a later series, one of three runs sent to all replicas failed its reading back: an order
had expired unsealed. That is [mended](sealing-in-a-flood.md). In that series the leader alone made 39,500, 44,800
and 46,500, which is 2.95 times PostgreSQL and 0.42 of the echo.

## The burst
`boreal drill burst --pin 4 --ends 1500`. Lending ahead first broke it: the forecast took ten minutes of plans for a
rate, and borrowed 15,741 deeds for orders that all fitted the nation's share. The p99 was 12.6 s. Now a granted order
that may run more than 12 hours ahead is not expected again, and the burst asks for nothing.

Seven runs since had a p99 of 29 to 91 ms. Two had 1.5 s and 8.8 s, though every order was granted. Each of the two
was the first run on a fresh machine, just after compiling, and the load generator fell behind in both. We suspected
that the compiler's output was being flushed to the disk. [It was memory, and the client](a-backlog-waits-in-the-client.md).

## Batches, and the roofline
The targets are now 86,000 grants a second singly and 250,000 in batches, on 12 cores. **Neither is met.** The benchmark now takes `--batch`.
These are single runs with only two cores for each replica, on a host that was otherwise full. All grants were read back.

| | a second | p99 |
|---|---|---|
| singly, 2,048 connections, 6 s | 19,600 | 632 ms |
| 12 batches of 500 at a time, 5 s, while profiling | 40,100 | 710 ms |

Every replica applies every order on one thread. So more cores or replicas don't raise the roof, which is one over that thread's time for an order.

| in that run of batches, for each order and replica | µs |
|---|---|
| placing and recording it | 7.9 |
| sealing, mostly to read orders back from the store | 5.4 |
| sorting and committing the writes | 3.0 |
| the rest: decoding, ids, logs and receipts | 3.7 |
| the applying thread in all | 20 |

That is a roof of 50,000 a second on those cores. 86,000 needs 11.6 µs, and 250,000 needs 4, of which the commit alone takes 3. So the second target needs the ledger and its store split by satellite. We didn't build that.

Three small changes were kept. None has been timed by itself.
- Each answer asked for the time three times, under one lock, and each asking went through all 60 stations. That was 9% of the replicas' time. The time is now worked out once in a millisecond.
- A batch's plain grants are written without reflection.
- The buffer's writes no longer pass through the batch's index on their way to the commit.

The next step is sealing. In both runs of batches some 9,000 orders were turned away. We suspect the throttle, which acts once ticks have left work undone for 3 s: a tick seals only 512 orders for each trip through the log.
