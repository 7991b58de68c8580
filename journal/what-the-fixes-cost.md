# What the fixes of ledger 43 cost

`boreal drill crisis --ends 4200` ran three times at `a16cec8c` and at `c6f46ec5`, in turn, on 32 cores of an AMD EPYC. Every promise held in all six.
The host withheld 385 to 1,932 processor seconds from each run, so the waits say little.

| | `a16cec8c` | `c6f46ec5` |
|---|---|---|
| processor seconds | 641, 662, 698 | 715, 670, 696 |
| fill, % | 97.0, 98.3, 98.9 | 97.8, 98.7, 98.6 |
| deeds | 1,880, 1,467, 1,473 | 1,629, 1,509, 1,463 |
| worst p99, ms | 3,417, 141, 121 | 1,105, 104, 262 |

The median of processor time rose by 5%, which is within the earlier release's range. The program grew from 62 to 70 MB, for the frozen rules of [bug 501](bugs/bug-501-a-killed-ledger-opens-in-no-release.md).
