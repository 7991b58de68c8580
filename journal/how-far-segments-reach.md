# A held order goes on board before it is acknowledged

## The problem
To survive a sudden cut, a command must be sent well ahead, over the nation's own stations. The first plan acknowledged a
held order when it was sealed. But acknowledging moves the lane's end, so sending early shuts out every urgent order that
would have fitted before it. Reach far and lose fill; reach short and strand orders in a cut.

## The way round it
Sealing and acknowledging need not be one step. The satellite runs commands by their windows, and needs a lane number only
to check them. So a held order is sent without one, hours ahead. It is acknowledged when its last cutoff has come, and by
then no new order could go before it anyway. Windows still rise with acknowledgments.

If the nation is down at that moment, the order runs first and gets its number with its receipt. Every order acknowledged
after that has a later window, so the promise holds.

## Measured
One run each of seed 11 on an 8-core virtual machine.

| | `crisis`: fill overall, hot | ran | `crisis-tight`: fill overall, hot | ran | code |
|---|---|---|---|---|---|
| acknowledge at sealing; reach past the next own contact | 85.7, 77.9 | 100.00% | 75.2, 65.6 | 100.00% | cd881db |
| acknowledge at sealing; reach to the last cutoff | 97.9, 96.7 | 99.74% | 99.1, 97.9 | 99.86% | f519803 |
| seal for two own contacts; acknowledge at the last cutoff | 98.7, 97.6 | 100.00% | 99.5, 98.5 | 99.99% | main |

Each of the first two misses a target: 95% fill, or 99.9% run. The third meets both.

## What it costs
- Most orders are sealed within a moment of their grant, so cancelling needs the satellite's word. The quota comes free at
  the next pass, not at once.
- An order can be `on_board` with no lane number, which surprises a reader of the API.
- Orders granted in the second or so before a cut is noticed can still be stranded: one to four in a run of 55,000.
