# An order's time

## The problem

A desk whose order took 4.6 s could not find out why. To learn where a wait went at 39a8fefa, a model had to patch stamps into a dozen files and join the logs
of every process with a script. That left out orders sent to followers, retries and orders for places. Speed work steers by these figures, so they have to be true, add up, and be always on.
[The manual](../docs/timing.md) says what was built. Only the chosen designs were built; the others lost on paper.

## Decisions

**A stopwatch for each request, and not spans.** A request's goroutine waits for one thing after another, so its laps are the critical path, and add up by construction.
A batch has one answer, so it has one stopwatch. OpenTelemetry's spans as the source would cost 9 to 10 µs and 40 allocations an order, against 0.7 to 1.1 µs and 2 (`BenchmarkTimingAnOrder`).
They would also ride on the contexts of calls to partners. So a trace is made afterwards, from the laps.

**How a follower learns what the leader did.**

| option | why not |
|---|---|
| the follower asks the leader | a round trip on the order's path, or an answer without its timing |
| on the answer to `Safe` | that call is skipped when the gate is open already, and is by position, not by order |
| in the order's record | disk and copy for ever, and a new rule for the ledger |
| **in the `Decide` command, which the ledger ignores** | chosen: about 6 bytes a span in the Raft log, and no message |

The leader sends durations. Each replica notes when it applied the order and its decision, and what the leader's spans leave of that is the decision's commit. So no clocks are compared.

**The controller says what each order waits for, and the driver says when.** `Controller.Stages` is a query and not an action, so the simulator pays nothing, and no decision can rest on it.
It looks at every waiting order once a tick. Stamps at each change of state would be cheaper, but a booking's lender changes without its state.
The controller's `now` is taken before a tick, which would put a busy controller down to the lender. So the driver notes when an answer came, and the time from then to the tick's end is `controller`.

**Of things that go on together, the last to end gets the time.** When an order turns out to be waiting for a loan that was under way all along, its path is rewritten back to that ask.
A lender that is off the critical path is therefore not shown, and nor are its asks.

**A lender's time is not divided.** Its commit and stations are its own business, and to report them would take a field that a partner could lie in.

**Three rings of 16,384, with no index.** An order appends; a reader scans 400 kB of hashes. A heap of the slowest would keep last week's crisis and lose today's slow order. They take about 10 MB when full, by count.

## Wrong guesses

- *A batch's waits can be taken one after another.* With a near and a far lender asked together, that gave 120 ms to the near one and 280 to the far one. The far one took all 400, and now gets them.
- *All replicas apply a commit at about the same time.* A follower hears of another replica's commit up to 30 ms late, and told 370 ms for a loan of 400. It now starts early enough for the leader's spans to fit.
  What is left: a repeat that joins at such a follower may show the decision's commit up to those 30 ms too short, and `joined_us` with it.
- *Only answered requests matter.* One that runs out of time is repeated, and the repeat takes 2 ms. So unanswered ones are kept too, and the timing that explains the most is shown.
- *The cost is the clock and the histograms.* Nearly half was two look-ups, of a header and in the context, which had left the cache during the wait. A benchmark can't show that.

## What it costs

The machine was shared, with a load of about 130 on 32 cores. `go -C bench run . flat-out boreal --replica-cores 2 --for 8s`, in turn with the same tree whose timing calls return at once:

| grants a second | | | | |
|---|---|---|---|---|
| without timing | 6,357 | 6,055 | 10,838 | 6,154 |
| with | 9,717 | 8,114 | 7,048 | 8,791 |

That is noise, and can't show 2%. So the figure is from the processor's profile of the last run: 0.29 s of the leader's 17.2 s (1.7%), and nothing at the followers, which makes 1.2% of the three.
That is 29 samples, so give or take a fifth. It leaves out collecting 280 bytes an order. The two look-ups were 0.13 s of it, and have since been moved or dropped.
In a run of 20 s after that, timing took **0.25 s of the leader's 36.8 s (0.7%)**, and 0.01 s of the followers' 9.6 s. That is 25 samples.

Flat out needs no loans. What `Stages` costs while thousands of orders wait was not measured.

In `boreal drill smoke`, with its cut and its kill, 0.14% of the time of 1,761 requests was unexplained, and 0.01% of that of the slowest 1%.

## What it doesn't see

The time before a replica has read the request's headers, and after it has the answer. A drill has that as the difference from its own wait. What an earlier leader did is lost with it, and is shown as unexplained.
