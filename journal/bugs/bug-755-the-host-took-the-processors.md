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
Running a failed test again, or skipping it on a busy host, would also hide a rare bug. At first a drill that was stalled throughout passed too, and [its reviewer](../replaced-tests-quorum.md) judged that too weak. Stalls that cover half of a run now excuse nothing. So a host that is as starved as that one will fail CI again.

## The next run
`c765ce44` failed only because a planted bug named a line that had been reworded, for the second time. `TestEveryPlantedBugStillHasItsLine` now shows that in the short tests.
That run was stopped before its last drill. `bench reunion`'s stations kept no copy, which every answer now needs; they do now.

`c7a49279` then failed `TestAPartnersClaimsDoNotHoldUpThoseWhoAskTheMirror`, which measures the heap. We had given that stage `GOGC=400` to save processor time, which lets more garbage stand. That setting is gone.
