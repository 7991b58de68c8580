# A hundred runs

`go test ./...` should take at most five minutes on two cores once it is built, and should never fail by chance. It took eight, and often failed.

We timed it on virtual machines of two cores, with `-count=1`. They had Spin and Prometheus, but not Chromium, the Python oracles or the STAPI schemas.
The fastest such machine did the same work in about half the processor time of the slowest.

| | runs | failed | seconds: least, median, most | over 300 s |
|---|---|---|---|---|
| before | 1 | 1 | 485 | 1 |
| round 1, after a first cut | 95 | 9 | 170, 299, 392 | 47 |
| **round 2,** after a second cut and the mends below | 100 | **0** | 152, 231, 320 | 3 |

Each round was two runs on each of 50 machines. In the first, the slowest five were stopped unfinished, and one of those had failed too.
So the slowest machines still miss five minutes, by up to 20 s. A hundred clean runs don't rule out a test that fails once in fifty.
The long tests were not repeated like this.

## Where the time went
The first run used 879 s of processor time. So it was short of cores, and running more tests at once could not help.

| waste | what we did |
|---|---|
| The processes of a small Accord kept waking to poll | Timers may be [3 ms late](timers-that-may-be-late.md) once processes outnumber cores two to one. Three trials then took 35 s of processor time, and not 45. |
| Every replica made the API's document and page as it started | It makes them when they are first asked for. |
| One test's ledger walked from 1970 to the charter's start, for 13 s | It starts at the charter's start. |
| The simulator's and the workloads' tests collected garbage often | They let the heap grow further. |

That was not enough, so whole tests now run only with `BOREAL_LONG=1`. `.ci/run` runs them all.

- Twelve trials, and the drill `change-smoke`.
- Spin's models, and the comparison with Skyfield.
- The simulator's fixed seeds with amendments, recovery, rosters, growth, gifts and campaigns.
- Two tests of the ledger.

The short run keeps the drill `smoke`, which is judged by the auditor, and the trials of kills, transfers, cuts, full and forgetful disks, lying partners, raids and votes.
It has no trial of a revoked nation's return, of a wrong clock or of an upgrade. Those were long ones before.

## What failed, and why
"Earlier" is the few runs before the first round. No limit or assertion was changed.

| test | failed | cause | mend |
|---|---|---|---|
| `TestAnOldCopyLeavesNoTraceThatHaltsTheNewerDisks` | earlier | **The client.** It said that a proposal "may or may not have taken effect" after a `refilling` answer, which has done nothing. | It sends such a call again. |
| `TestAStoresCrashCostsADiskOnlyIfTheOthersServe` | 6 in round 1 | A replica rightly keeps its disk unless its siblings serve, and they had only just started. | The trial waits until they say that they do. |
| `TestANationWhoseDisksAreAllRolledBackHalts` | 2 in round 1 | A gift is answered before it is published. The disks were lost in between, so no partner had any sign of it. We saw that again in 1 of 55 crowded runs. | The trial waits for the deed to arrive, and so do two like it. |
| `TestNewsGoesRoundABrokenLinkAndBack` | 1 in round 1 | Six Accords shared one process, beside the trials. The detour usually takes 2 s, and took over 10. | It has the process to itself. |
| `TestAPartnerThatNeverLendsDoesNotStandInTheOthersWay` | 1 in round 1 | The partner was never asked, probably because it had just been down. | Orders go on until it has been. |
| `TestAReplicaWhoseLedgerRotsHealsWithNobodyToRestartIt` | earlier | The ledger's checksum had read the table into the cache before it rotted, so every answer was right. | A slower clock. On crowded cores 10 of 120 runs failed before, and none of 96 after. |
| `TestThePromisesSurviveAPilotThatLies` | earlier | It waited for a random blackout to strike an order: 2 to 38 s, and once over 45. | The liar closes the coming hour more often: 3 to 10 s. |
| `TestSiblingsThatCannotCopyDoNotKeepAMirrorFromFilling` | earlier | In its set-up, three empty mirrors took a slow partner for a silent one. | The set-up waits for the claims. |
| `TestAMirrorIsFilledOnlyOnceItHasAllThatItsNationSaw` | earlier | Five cases that each keep a core busy ran side by side. | They take turns. |
| `TestEveryChangeInASmallAccord` | earlier, 2 of 2 | It needs 1.5 cores, and shared two with the simulator. A gift ran so late that its giver lost its disks first, and all later votes waited behind it. | **Not mended.** It is now a long test, and those have the machine to themselves. |

## The whole of CI
The full-size drills last 33 minutes by their own clocks, and [the two halves of a large machine](two-drills-at-once.md) had 11 and 22 of them.
The long tests that only compute now run on the half that was waiting. Sharing the drills evenly would save about five minutes too,
but `chaos` would then share the disk with another drill. We have not timed the new order.
