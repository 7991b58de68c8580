# What the slowest orders wait for among 32 nations

## The problem
In the [large Accord](large-accord.md) the p99 of own grants was 108 ms, where the aim is 22. Refusals had the same p99, so we suspected
the wait for a core, and could not tell. **The full run has not been repeated for this page.** Its figures are from `bench/lending`, and from
drills of 32 nations with one replica each on one machine. Others were using that machine hard, so we trust its counts and thread times, and
not its waits.

## What we found
There are two causes, and either is nearly enough by itself.

- **Round trips.** In the model 0.5 to 0.8% of own grants wait for a lender, and 1.05% in a short crisis. Refusals wait too, up to 1%, so their p99 was no
  evidence of a lack of cores. The p99 lies at 97 to 108 ms in six of the eight runs with 16 nations or more, whatever their load, which is
  a round trip and its five commits. Nearly all are lenders' orders on hot satellites, after a last call has taken their cushion.
- **Deeds come in storms.** A round of asks makes deeds at 31 lenders at once, and every nation checks and commits them all in the same moment.
  With 1,000 satellites, hearing was three quarters of the ledger's work, and two fifths of hearing was a signature that had been checked already.

It was not the drill: neither large run warned that it had sent orders late. Ticks over 5,000 lanes took about 0.6 ms. The collector took 2% of the
replicas' time in these short runs; we did not run a heap of full size.

## Fewer waits and fewer deeds
A hot hour had some 250 deeds, eight for each lender. The forecast took each order's energy from whoever was richest, so it asked everyone for a
little, and seconds followed one block at a time. We tried these on `wide`, seed 2:

| | own grants that wait | deeds | hot fill | |
|---|---|---|---|---|
| as it was | 0.77% | 19,505 | 95.1 | |
| empty one lender before the next | 0.68% | 16,506 | 96.3 | kept |
| two of three blocks of seconds go with the budget | 0.43% | 15,940 | 95.7 | kept, as three of four |
| a last call 15 s ahead, not 60 | 0.59% | 18,578 | 94.8 | kept, as 30 s |
| no order waits for a borrower's last 5% of the hour | 0.39% | 19,359 | 95.3 | kept, as 2.5% |
| no last call while another borrower has plenty | 0.68% | 17,776 | 94.4 | the worst nation fell from 93 to 87 |
| a larger least loan | 0.65% | 18,634 | 95.9 | little more on top of the rest |

The fourth turns a few slow grants into quick refusals, so we kept only as much as a borrower's cushion is among seven nations.
The rules hold only among more than 13 nations. Among seven, the later last call cost a point of hot fill, and seconds with the budget made more
borrowed grants wait. On seeds that we had not used, before → after:

| | own grants that wait, % | refusals that wait, % | deeds | fill |
|---|---|---|---|---|
| `wide` 21 | 0.51 → 0.25 | 0.45 → 0.04 | 19,235 → 11,950 | 99.1 → 99.3 |
| `wide` 22 | 0.80 → 0.40 | 0.12 → 0.06 | 19,506 → 12,330 | 99.3 → 99.3 |
| `wide` 23 | 0.54 → 0.32 | 0.25 → 0.03 | 19,480 → 11,660 | 99.1 → 99.1 |
| 500 satellites, four hours | 0.72 → 0.40 | 0.40 → 0.02 | 79,753 → 46,242 | 99.0 → 98.9 |

**A late last call is fragile.** With 15 s, a drill that was nearly all onset filled 96.7% where it had filled 97.7, as the model said. On a swamped
machine it filled 92.8. We went to 30 s, which has 97.3 in the model. In that drill deeds fell from 70,943 to 32,465.

About half of the waits that are left come after a cut heals. The returning nations have quota in hours that the hungry have passed, and a lender
whose cushion is gone borrows it. That is a grant that it would not otherwise get, and we left it.

## Less work for each deed and satellite

| | |
|---|---|
| The ledger doesn't check a chunk's head again | The leader has. It was 33 of the ledgers' 108 processor seconds |
| The word that a deed has arrived waits for a heartbeat | It woke 31 streams, and cost 31 nations a commit |
| Streams at one place share a signed chunk | A replica read and signed the same one 31 times |
| A page of the book keeps only the seconds that moved | The deal was 15 kB for each hour with a loan, and the largest thing in the heap |
| Loans to give back are looked for only where the nation had one | It was a third of the time of the model's one thread |
| A leader rehearses only busy satellites, each in turn first | An ask holds 256 wants, so the last of 250 hot satellites could go without |
| The turn of the hour rewrites only segments with an overdue order, and each other once a day | Every nation signed and sent all 5,000 at once. We saw this in the code, and did not measure it |
| The courier is told when a satellite's next contact opens | It looked at all of them twice a second |

In the drill with 1,000 satellites, the replicas allocated 42 GB where they had 60. Their processor times don't compare, since the machine's speed
changed between the runs.

**Not every hold of the ledger is under 2 ms.** In two mission hours with 16 hot satellites, 145 of 310,000 batches of notices took longer, up to 6 ms.
So did 239 drafts of a crowded segment, up to 16 ms, which was before we spared them a second search. Everything else was 3 ms at most.

## What failed
- **Moving `crisis` from its cliff.** 0.6 to 0.85% of its borrowed grants still wait. Over a third are routine orders whose narrow range has none of
  their nation's seconds, which no forecast can know. Sparing one block of each lender's every 5, 10 or 20 minutes gave 0.7 to 1.1%.
  Giving back seconds that a lane had passed seemed to help on three seeds. On three new ones it only made 5% more deeds.
- **Four threads for a calm replica, not two.** Side by side on a swamped machine, we saw no difference.
- **Idle cost is hardly touched.** A replica still checks 310 heartbeats a second, and a leader beats with 500 stations. Slower beats would notice a cut later.
