# Tests that were replaced for ledger 45, since `09306524`

[The earlier ones](replaced-tests-45.md) have a page of their own. The authors' lists come first, and then [the review](#the-review).

## The final list's excuses are gone

[They were wider than their cause.](replaced-tests-45.md#weaker-than-it-need-be) The drill now fetches the facts, and the auditor guesses nothing.

| test | now |
|---|---|
| `TestOnlyAnUnansweredRequestExplainsARunThatTheListLacks` | `TestOnlyALateOrderOfAnUnansweredRequestExplainsARunThatTheListLacks`. The drill lists later serials just before it reads the logs. A run must be one of those, with the same window, and each request explains one |
| `TestOnlyAnUnansweredCancellationExplainsTwoOpenOrdersInOneWindow` | `TestNoCancellationExplainsTwoOpenOrdersInOneWindow`. The checks of overlap are as they were before `498a449f`. The drill reads such an order again: `TestTheReadingFollowsRequestsThatGotNoAnswer` |

An order that a starved nation takes in after even that list, and that runs before the logs are read, is now blamed falsely. We prefer that to an excuse.

## Bug 955

Three cases changed with its fix. [Its page](bugs/bug-955-a-backup-revives-a-lift.md#tests-that-changed) says how.
[Bug 655](bugs/bug-655-a-new-life-lost-the-era.md)'s test changed too, and so did `keepBusy` in `offsite`. That failed 9 runs of 240 when the old site halted, as it must, just as an order was sent. It now lets that one error pass.

## The tour's restart

`bench/bugs/lib/tour.py` compared the number of orders before and after a restart, and failed once in five runs; the numbers were not kept. The tour now starts a campaign, which goes on ordering.
It now wants every id from before. That also catches a loss which a new order would have hidden.

## The review

A model that wrote none of these changes read the diff from `061f0286` to `20bc6b03`: every test that existed, the auditor, the drill, `bench/bugs/lib`, and `1be09965` of the outside check.
It took `061f0286` for a renaming, and read none of the wholly new test files. It played no drill or scenario. Verdicts are by reading, unless they name a run.

### Weaker without need, and strict again
| test or check | what it had lost | now |
|---|---|---|
| the auditor's late orders (`be540ee8`) | A late grant explained a run for any id that the list showed without a window, even a final refusal. Before, the id had to be missing from the list | It must be missing, or a retryable refusal. The case "the list has a final refusal of it" failed before |
| `TestANodeServesEveryMetricThatIsNamed` | The names in the runbook's table | `deploy/testdata/metrics.txt` has all 44. It was run, and passes |

### Weaker, and left so
| check | verdict |
|---|---|
| outside: `no_record` | **The check and the manual both gave way after a failure.** The answer is true, but says less than was promised. The allowance is narrow, and the limits state it. Nobody has shown that no design could say `missed` |
| outside: `prompt_no` | **Its limit rose from 2 s to 5 s after a failure,** for a lender without keepers. The limits already allowed such a lender 10 s, so the old check was wrong. The guarantee's 2 s has gained the exception |
| outside: `keeperless`, in `names_missing`, `no_stall` and `prompt_no` | It is wider than its cause, since it counts stations and not keepers. With four stations, one keeper and the spare pass for a lost majority. The mend is to record who the keepers are |
| the auditor's late orders | Only their runs are judged. A late grant that overlaps another, and is cancelled before it goes up, is not seen. No list had such orders before either |

### As strict
| test or check | why |
|---|---|
| the auditor's overlaps, and the drill's second reading (`be540ee8`, `7c396a6c`) | The excuses are gone. The reading takes only a cancellation or an expiry, which is judged by its dates like any other. A reading that fails is a mishap, and excuses nobody |
| bug 1500's seeds | The seeds and the auditor are the same. With `openDispute` made to do nothing, both seeds fail, as do three tests in `onboard` and the stories. **But seed 90010732 shows no fix:** its two orders are still missed, and it passes because later faults moved. So a new seed can fail in the same way |
| `keepBusy` (`2bc14708`) | Its loop already ended at a halt. It lets only `ErrHalted` pass, and no load or time changed |
| bug 955's cases | The two changed cases are now told the truth, that the stations were emptied, and demand the same. Bug 1130's script, which does that on real processes, was run and held |
| bug 655's test | It now has elements too, and a second holder. What still fails is an expected failure |
| outside: `campaigns`, `scenes`, `available`, `paging`, `saved`, `attempts`, `old_ledger_halts` | Each allowance fits its cause, and has a near miss. The campaigns' workload is harder again. The deleted checks read fields that no answer has |
| `TestASearchLooksAboutAsFarAsTheLastOnesHadTo` | It went with the revert of the change that it tested (`b05db946`) |
| the tour, the lint of flushes, the story `a-window-past-for-its-owner` | The first two catch more. The story has only gained reports |

### The deleted scripts
We read ten at random beside their tests: 631, 640, 641, 691, 701, 772, 780, 793, 807 and 810. Nine name a test of their bug. The row of 810 named tests of other bugs on the same page, though it has one.
So we compared all 121 by name and summary, and looked up the doubtful ones on their pages. Five rows are corrected. No fix was taken out to see its test fail, and no test but a script has the real processes.

| back | why | one run |
|---|---|---|
| 654 | Its test stops before the step that had failed | held |
| 870 | Its row named bug 871's test | It exits 1, as its page says: a new life ends open votes, and only the manual was mended |
| 1040 | An earlier review had put it back, as the only check on real processes | held |
| 1130 | The change to its test is justified by this script | held |

## The lint for flushes
`TestReplicasAndStationsFlushOnlyWhereADrillCanSlowIt` (`7cbac362`) now passes over `durable/flush*.go`, which make the flush and add the delay. It also fails any file that gives Pebble `vfs.Default`, which a trial no longer slows. Only its author has read that.
