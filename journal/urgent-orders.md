# Urgent orders

**The problem.** A satellite runs an owner's orders in the order of acknowledgment, so one order for the day after tomorrow closes it to that owner until then.
After 1,100 routine orders over three days, 0 of 20 orders for the next six hours were granted. An order for "as soon as possible" got a window 60 hours off, and didn't say why.

If F is acknowledged before U, U can run first only if F's acknowledgment ends. So an urgent order ends those after it and gives them again, in one commit.
[Holding far orders by default](bugs/bug-23-a-batch-in-turn.md) and a lane for each priority both break the brief's promise.

## What the satellite is told

The satellite expires a command as `out_of_order` unless lane numbers rise with windows. Passed orders may be on board with their old numbers, and old segments may arrive at any time.

| option | verdict |
|---|---|
| Send the new numbers | Wrong. `NUMBERED_URGENT` and `NEW_NUMBERS` in [the model](../spec/urgent.pml) each lose a sound order. |
| Cancel on board, and load again | A lost uplink between the two costs a routine order its window. |
| An epoch for the lane, under which older numbers count as none | This was the plan. It needs new rules and a new disk on board, and a second scheme for satellites of the last release. |
| **Tell it nothing** | Chosen. A passed order's command keeps its first number. The urgent one's has none, as a held order's always could. |

The last began as that second scheme. We then saw that the epoch added nothing to it. The satellite runs orders by their windows, and only the ledger can know which acknowledgments stand.
First numbers are all given at the lane's end, so any set of commands that were ever sent is in order. `onboard` has not changed by a line. The price is that a satellite's log shows first numbers.

The plan also ended each passed order as `cancelled`, and made a new revision of it. But programs take `cancelled` to mean that it never runs, and order again. So the state stays, and the history gets a step.

## What it costs

| option | verdict |
|---|---|
| Rewrite each passed order, for each urgent one | A batch of urgent orders takes the square of the time. |
| **Rewrite each once a commit** | Chosen. Watches, histories and the copy need nothing new. |
| Keep an offset for each passing, and work the numbers out on reading | No writes, but no watch would hear of it. And the numbers can double with each passing, if each is earlier than the last. Not built. |

Medians of 30 requests over HTTP, in ms, with the worst in brackets. Seven nations of one replica, on a memory disk and a busy machine, with the reference fleet. Each urgent order passes its whole lane.

| open orders | routine | urgent | a batch of 60 urgent, on one satellite |
|---|---|---|---|
| 100 | 1.1 (4.6) | 0.6 (2.5) | 6 (20) |
| 100,000 on 240 satellites | 1.5 (3.5) | 9 (17), passing 480 | 128 (247) |
| 100,000 on 12 satellites | 0.9 (2.3) | 80 (150), passing 8,500 | 788 (960) |

So it is 10 to 20 µs for each passed order, and the nation's other orders wait meanwhile. The batch costs about ten passings and not one, probably because the node divides it among commits.

The case that began this, on 240 satellites of the physical fleet: 20 of 20 were granted, half of them for places. None was later than a dry run on the empty fleet had said, and all 1,100 kept their windows.

## Smaller things

- Passings in a row share one step of a history. A history drops its middle when it is full, and a ledger that finds no `sealed` step in an order that has run takes itself for an old copy, and halts.
- An order that may have run can't be passed, even if its window is still to come by the ledger's time. Its satellite would miss anything earlier.
- A request that leaves `acknowledge` out stays the same order if the policy changes before its retry. So the ledger notes that the policy filled it in.
- The auditor and the check of promises walk each lane twice: all orders by the acknowledgments that stand, and the routine ones by their first. Otherwise one passing would hide any earlier disorder.
- Only seeds from 3,000,000 on draw urgent orders, one in three. So the seeds that tests name play the runs that they did.

## What the check of promises saw

The scenarios `urgent` and `changes` held with seed 1, once the checks of refusals knew of batches. Between them 1,199 orders were passed, at least 321 while on board.
With seed 2, on a saturated machine, `names_missing` blamed one `cutoff_too_close` in each, with no fault on record. Those two answers took 1.5 s and 0.6 s, and we don't know why.
The plants for the two new checks have not been seen to be caught. The one self-test stopped at an older plant, which found no order to spoil in its record.
