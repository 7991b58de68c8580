# A nearly best angle needs no loan

**The problem.** The steepest window of a range is a few seconds long, and among seven nations it is a partner's six times in seven. So `best_angle` borrowed for most orders on an empty fleet, and each waited three crossings.

**The rule.** If the steepest window that can be booked needs a loan, the order takes the first of its ranked sightings that needs none and slants by at most 5 degrees more. Near the vertical that makes a pixel 1% longer. `prefer: steepest` keeps the old promise of half a degree.

These are single runs of `bench/lending`, with 1,500 orders for random places on the empty `physical` fleet, 500 for each range. Cells give the part that borrowed, and the mean angle.

| it may slant by | a range of 3 hours | of 10 | of 24 | asks | mean wait, ms |
|---|---|---|---|---|---|
| 0 degrees more | 83%, 5.5° | 87%, 2.4° | 77%, 0.9° | 1,529 | 105 |
| 2 | 68%, 5.7° | 61%, 2.7° | 34%, 1.2° | 1,047 | 71 |
| **5** | 55%, 6.1° | 50%, 3.0° | 31%, 1.3° | 872 | 59 |
| 10 | 47%, 6.6° | 47%, 3.1° | 31%, 1.3° | 794 | 55 |

`physical` 9880, to second 4,000, filled 96.7% with and without the rule.

**What is left.** We had expected a day's range to need next to no loans. But a search picks 64 parts of passes, which widen by half a degree at a time, so with many passes they reach only some 2 degrees.
More parts would make every such search dearer, and wider ones would give the edge of each to orders that do borrow. We tried neither.
