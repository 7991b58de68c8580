# Bug 755: CI failed while its host withheld the processors

## How it showed
`5803657b` passed CI in 47 minutes. Minutes later, on the same virtual machine, it took 86, and ten tests and a benchmark failed.
A model read the records that the drills had left. The stages that only compute had taken 3.5 times as long, and the kernel had counted 105,000 stolen processor seconds since its boot.
That is two thirds of all 32 cores for the length of that run, though nothing shows how much of it fell within the run.

| what failed | what is known |
|---|---|
| 12 drills of upgrades, `calm` and `cutoff` | Only deadlines broke: news, endings and answers came late, and starts were `time_unsure`. No order was lost, doubled or overlapped |
| `TestPlantedBugsAreFound` | A hunt met `go test`'s default limit of ten minutes |
| `TestAnOrderIsNotRefusedWhileItsLoanIsOnItsWay` | Its output is lost. It fails 5 runs of 5 if the test's process, which is its lender, stands still for 2 s. The refusal is then true |
| `TestAnOldCopyLeavesNoTraceThatHaltsTheNewerDisks`, `TestARestoredNationDoesNotGrantWhatItGaveAway`, `TestANationAwayForAMonthHearsAPartnerThroughAThirdNation` | **Not known.** Their output is lost. Each passed 11 runs of 11 with cores or links taken away |
| `TestAQueuedOrderForAPlaceIsGrantedWhenQuotaComes`, `TestABatchThatIsSentAgainIsAnsweredInTheEnd`, `bench reunion` | Their output is lost. Each computes against a deadline |

## Our own part
- **CI asked for every core in every stage.** Eight drills and 16 trials ran at once, and 32 short trials beside the packages that only compute, at a lower priority than those. Now a drill has five cores and a trial two, with nothing that only computes beside them. No test's own load, limit or seed changed.
- **Each hunt for a planted bug played about a hundred seeds** before it looked at the first, since it played four ahead for each of 32 cores. It now has two cores.
- **The auditor said "no fault explains that" of a machine that had been paused.** A drill now records stalls, from the kernel's count of stolen time, which the Accord's own work doesn't raise.
  Only the checks of deadlines are told of them, and the report then says `stalled` where it would say `held`. `TestAStallOfTheHostExplainsOnlyLateness` tries every planted violation beside a stall.
- CI prints the stolen time at each stage, and again after a failure.

## Not taken
Running a failed test again, or skipping it on a busy host, would also hide a rare bug. At first a drill that was stalled throughout passed too, and [its reviewer](../replaced-tests-quorum.md) judged that too weak. So stalls that covered half of a run excused nothing, and we hoped for a quieter host.

## The next run
`c765ce44` failed only because a planted bug named a line that had been reworded, for the second time. `TestEveryPlantedBugStillHasItsLine` now shows that in the short tests.
That run was stopped before its last drill. `bench reunion`'s stations kept no copy, which every answer now needs; they do now.

`c7a49279` then failed `TestAPartnersClaimsDoNotHoldUpThoseWhoAskTheMirror`, which measures the heap. We had given that stage `GOGC=400` to save processor time, which lets more garbage stand. That setting is gone.

## The second refusal
That hope was wrong. `c640f28b` passed in 49 minutes, and then failed in 84, while the host withheld 47,000 processor seconds. Only the ends of its output were kept.

| what failed | cause | now |
|---|---|---|
| `TestTheNextRelease` | An order waited 6.5 s, in a drill that was stalled from end to end | No verdict, if stalls cover a tenth of that order's own wait |
| `calm`: 432 of `endings_are_true` | Probably `time_unsure`, which is what it gives with over half of four cores taken away | No verdict |
| `return`: 22 of `partners_within_10s` | News came late, as it does on those four cores | No verdict |
| `return`: 1 of `enough_happened` | **Not known.** Perhaps a nation was left unread because its pulses had timed out | Such a nation is asked again, and the drill's own waits count only the time that the machine was given |
| `TestABatchThatIsSentAgainIsAnsweredInTheEnd` | It computes against a deadline, and had saved 578 orders of 1,000 | Its minute is one of work |

A drill now has [three outcomes](../replaced-tests-busy-host.md). The run also came within six minutes of CI's limit, so CI starts the benchmark `reunion` with a twentieth of its history.

On seven cores with 30% taken away, and folders in memory, full-size `chaos` and `return` kept every deadline. So that host gave much less.

On four starved cores `return` also broke `own_orders_at_once`, once. That was the auditor's mistake. A copy of a cancellation gets the first copy's `not_found`, and the auditor knew that only of an order's first cancellation.

## The review
A second model found that several of these changes were less strict than the tests they replaced, some on any machine. [The drills](../replaced-tests-busy-host.md) and [the trials](../replaced-tests-busy-host-trials.md) have its findings, and what was mended.
The batch's minute is now one of given time, and `reunion` is cut short only on a starved host.
