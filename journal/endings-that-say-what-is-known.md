# Endings that say what is known

## The problem
Three expected failures showed false words. An order that started 300 s late on a frozen satellite was plainly `executed` (bug 12). So was one of 4 s that a slow clock ran wholly
outside its window (73). And a desk that ordered again on `expired` could repeat an order that had run (70).

## Whether it ran
New states, such as `expired_unconfirmed`, would have broken every program that waits for one of today's endings. So `ran` is a field beside the state. It follows from the state and
the doubt that partners are told already. Nothing stores it, so old ledgers and mirrors have it with no migration.

## When it ran
The receipt has the uptime at the start, and the least time that the owner's signatures proved by then. The arrival of the report gives the latest time. A freeze or a slow message only moves the two apart.
The hard part is that **a report that was held up looks just like a freeze.**

| option | verdict |
|---|---|
| Say `time_unsure` at once, and clear it after a prompt report | Every pause of a leader would show doubts that go away. It needs an index of such orders, and endings would change |
| Say nothing until a reply proves the freeze | A watcher stops at the first ending, which would be false |
| Have the satellite hold receipts until it has a fresh time | A reply in every contact, for a rare fault |
| **Treat a suspect receipt as lost, reply, and judge the second** | Chosen. It costs a round trip in the same contact, and no state: the satellite says which of its reports was last answered |

A report is dated as it reaches the node, since a long one takes up to 64 commits. The tolerance is one and a half notices: 7 s at real speed, and 90 s at 60 times that.
A satellite now asks for the time once its floor is a notice old, or drift alone would have used that up. The price of the retry is that an order ends `no_record` if the disk is lost between the two reports.

After a restart no uptime spans the run and its report. To doubt all such runs would doubt sound ones at every restart, so the machine's clock bridges the two boots.

## Keeping windows by uptime
A clock that is up to 20 s behind is now put forward to a majority's floor. An [earlier try](bugs/bug-73-a-clock-within-the-leeway.md) failed `TestOnceAndTruthfully`. The fault was not in the steering:
where an owner did not say how far earlier boots had got, the satellite took the segment's date, and forgot the leeway. With that mended, the test passes as it was.

An order that follows another without a gap used to be missed once the clock had gained 3 s (bug 210). It now waits for up to 20 s of such gain, unless its owner's signed time shows it late too.
Errors over 20 s are still left to the stations, so a majority of owners alone can't move a clock beyond what each owner allows for after a restart.

## What failed
The first version never filled in which report had been answered, so suspect receipts were put off for ever. The simulator's new fault, a freeze of all a satellite's clocks, showed that in 5 of 200 seeds.
Seed 3287987544 then showed a fast trial's grace reaching beyond the leeway, on a clock that had been set right after a freeze. The clock now bounds that too.
Seed 3090093451 had a freeze, a clock set right, and a restart before any report, and the late run passed for punctual. Unreported runs now move forward with the clock. If the disk lacks that too, nothing tells the run from a sound one, and the auditor doesn't judge it.
