# The speed work, tested

A tester who wrote none of it used six cores of a busy machine. **Each workload was played once, unless its row says more,** and waits were not judged.

## Violations on starved cores
**They were the drill's reading.** A starved nation goes on working off its calls after the drill has hung up, and its list takes seconds to read.

| `place-bursts` | showed | the record says |
|---|---|---|
| 9920 to 2,400 s, on two cores | 391 of `endings_are_true`: a command ran that its nation had no order for | Nations 3, 4 and 5 listed serials up to 984, 846 and 633, with no gap. All 391 are above those, came on board after the reading began, and fit requests that got no answer |
| 9927 to 3,000 s, on two cores from second 30 | 7 of `no_overlap` | The satellites logged the older orders' cancellations at 67.9 and 72.0 s. The reading began at 70.1 s, and an early page showed them as open. Their rivals were granted at 82.1 s, and were on a late page |

The auditor now allows for that, and [for more than it need](replaced-tests-45.md#weaker-than-it-need-be) ([the change](replaced-tests-45.md#a-starved-nations-final-list)), and finds neither in those records. Both still fail for lateness.
Reading the list until it stands still was not built: a stalled replica's queue can outlast any pause.
The records in which this was first seen were not at hand. So the drill of 32 nations, with its two `time_unsure`, is not traced.

## A small plan took a lender's whole hour
Among four nations, one uploaded 60 exact orders of 3 s to each of four satellites, for an hour that began 105 minutes later. Twelve minutes later a lender was cut off, and sent 200 orders of 4 s for that hour (seed 9932).

| | it granted |
|---|---|
| b96ac982 | all |
| once [a plan borrowed its hour at once](a-cheap-no.md#plan-uploads) | **a quarter,** which is its floor. The rest came back only after 30 minutes |
| now: unused home seconds go back a minute after a plan's last order | all |

Our first try changed nothing there, since it asked whether the nation had borrowed any *budget*. Leaving the home seconds out of the loan was not built, as half of a plan would take a deed for each order again.

| `bench/lending -ends 2700`, before and now | fill | deeds | p99 of loans, ms |
|---|---|---|---|
| `plan-uploads:9928` | 99.8, 99.8 | 6,512, **7,885** | 151, 150 |
| `crisis-narrow:9931` | 99.5, 99.5 | 379, 389 | 137, 137 |

`plans:9929` and `exact:9930` are unchanged. A lender that is cut off within that minute, or whose borrower's leader changes then, can still be left with its floor.

## What held
| played | faults | result |
|---|---|---|
| 4,000 orders with loans among four nations. Two nations, about half of the stations and 5 of 12 satellites ran 39a8fefa (9921, and 9922 with the other two) | leaders killed and paused, replicas and satellites wiped, stations killed, blackouts, two cuts | every promise; no missed cutoff of 222 |
| 24,000 orders in bursts of 1,000, of which 9,467 repeat an id (9923) | the leader killed, wiped, rolled back and paused; all replicas killed | every promise; 14,533 grants for as many ids |
| 1,200 orders on 60 satellites at speed 10, so that lines rest (9924) | ten stations and six replicas killed or paused | every promise; no missed cutoff of 73, no expiry, and 2 needless refusals, on starved cores. Played again beside b96ac982 on quieter ones, both granted 677, with no needless refusal |
| two nations upload 150 exact orders each into one hour, on four satellites (9925, 9926) | a cut afterwards | every promise; all 1,200 granted |
| the bursts with windows from 400 s ahead, so that they are sealed (9933) | two followers wiped; the leader killed or paused within a second of each return | every promise; no missed cutoff of 120. Both caught up from a snapshot, but the logs don't show that one was cut short |
| `last-second` of `bench/promises` (9934) | every disk lost, a new life, and a batch sent again | all 81 checks |

After the change to lending, 300 seeds of the simulator passed, from 2439599071 on.

## Not played
- Repeated ids in a flood across an upgrade or a restore. By reading, every write goes through the filter, and a store that is loaded gets a new one.
- A refusal that is final while a newer booking falls through.
- A reading of the copy that resumes, a stand-in's handover, and angles in receipts, beside 39a8fefa.
