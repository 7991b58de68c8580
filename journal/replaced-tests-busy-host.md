# Drills on a busy host

CI's host twice withheld most of its processors ([bug 755](bugs/bug-755-the-host-took-the-processors.md)). A drill that then reports a missed deadline measures the host. No limit, workload, speed or seed of a drill has changed.

| outcome | when |
|---|---|
| passes | No check is broken, with no stall taken into account |
| no verdict | Every broken check is one of lateness, and holds if the kernel's stolen time counts as a pause. `boreal drill` and `go test` fail. Only `.ci/run` goes on, and lists the test |
| fails | Anything else, such as a lost, doubled or overlapping order, or a false final refusal, whatever the host did |

Before, a drill passed if stalls over less than half of it explained its lateness, and failed otherwise.
**So CI can now end well with deadlines unjudged.** Before a release, `.ci/run --release` must pass, which allows no test on that list.

`TestAStallOfTheHostExplainsOnlyLateness` tries every planted violation beside stalls of several lengths. None lets its check hold, and the test lists those that get no verdict.

| other change | why |
|---|---|
| The drill's waits for its last answers and its reading count only the time that the machine was given | They are no promise, and are the same with no stolen time |
| `own_orders_at_once` dates a repeated `not_found` from the first copy of the same cancellation, also if that is an order's second | The ledger answers every copy alike |
| CI runs `bench reunion --percent 5` | It is a benchmark, which CI only starts. It judges no deadline |

## Checked by a second model
At `baaab203`. The old drills were wrong to blame Boreal for a host's pause. The new ones are **not as strict**. The last column was added afterwards. Its changes are [checked below](#the-mends-checked-by-another-model).

| change | verdict | to tighten it | what was mended |
|---|---|---|---|
| `hosttest.NoVerdict` | **Hides a panic.** One that follows it ends as SKIP, with status 0. `Error` before it, after it or in a cleanup still fails, as does `Fatal` | Drop `t.Cleanup(t.SkipNow)` | Dropped. `TestNoVerdictHidesNoPanic` plants a panic |
| `own_orders_at_once` | **Weaker on any machine.** Three cancellations in turn, with one `Due`, get 404, 200, 404. The old `askedAt` lets `lags` catch the last, and the new one doesn't | End a cancellation at any final answer, or record its id | Any final answer ends one, and a copy that was sent before that answer dates nothing after it. `TestAnyFinalAnswerEndsACancellation` |
| No verdict | **Can cover a loss or a wrong answer.** With a stall of the whole run, 26 planted violations break no check, among them a debit that never arrives, a gap in the mirror and a refusal that blames a station that was up. Before, such a stall excused nothing. A stall of 1 s just before the reading hid none | After a stall, wait in given time, read again, and fail what is still missing | The drill waits and reads again, and what it still lacks fails. **In part:** 20 planted violations remain without a verdict, the refusal among them. See [below](#what-a-stall-still-leaves-unjudged) |
| `.ci/run` | Weaker. It prints "passed" however many tests are listed, and nothing enforces the rule for a release | End with other words, and have the release check the list | It ends with "nothing failed, but N tests have no verdict". `.ci/run --release` then fails, and is a step of making a release |
| `tooLate` (read only) | Weaker. A fifth stolen for a tenth of a wait is 2% of it, and excuses any lateness, and an old grant that never ran | Subtract the stolen time, and fail if the rest is over the limit | A wait fails if what stalls leave of it is over 5 s. A nation that is never ready or lends nothing fails unless stalls cover half of the time from its upgrade to the next. A grant that never ran fails unless a stall also met its start or its last contact. `TestStallsExplainNoMoreLatenessThanTheyLasted` |
| The drill's waits (read only) | The same with no stolen time. But any stall gives a silent nation four times `recovery`, and it can then pass | Give no verdict there | It takes a second of stalls within the silence, and the drill then has no verdict. `TestOnlyAfterAStallDoesTheDrillLookAgain` |
| `reunion --percent 5` (read only) | A smaller workload, though the old one was not wrong. CI no longer shows that this benchmark's full catch-up ends | Run all of it unless the host has stolen much | All of it runs, unless the host has withheld a whole core on average, over the run or over the benchmarks. The 5% are then listed as no verdict |

## Late or lost
After a second of stalls, the drill's end has 60 s more of given time for each of these. It stops as soon as the thing is there, and never waits so on a sound machine.
What comes in that time was late, and gives no verdict. What doesn't is a violation. `TestAStallExplainsOnlyWhatCameInTheEnd` plants each both ways, under a stall of the whole run.

| missing | the drill waits for | not for |
|---|---|---|
| Answers | One more, which shows a backlog. To wait for all of it would cost a starved CI minutes | |
| A replica's catching up | Its pulse, with all that was published by the end | A halted nation |
| A claim or its ending, in a mirror | A new list that has it | A halted nation |
| A deed | Its credit | A pending deed whose giver was voted against, since its witnesses may never sign |
| The ending of a queued or unsealed order | A new look that shows it ended or sealed | A halted nation |

## What a stall still leaves unjudged
`TestAStallOfTheHostExplainsOnlyLateness` names each. Only a run on a quiet host judges them, so a release needs one.

| kind | planted | why reading again can't tell |
|---|---|---|
| News at a partner was late | 5 | It is only lateness |
| Grants did not run | 6 | A stall can make a contact or a window pass, and they don't come back |
| A retryable refusal names one who was up, or a safe mode that should have ended | 7 | A process that the host holds is silent, so the refusal may be true. The record doesn't show which process was held |
| A receipt, or news of data, has not come | 2 | It needs later contacts, which are minutes away and may be missed too |

While answers are still coming at the end, a single order that would never be answered also passes for part of the backlog.
The kernel's count doesn't say how long one process was held, so `tooLate` subtracts the whole length of a stall, and not only its stolen share.

## Runs after the mends
Other work kept the cores busy throughout. No full-size drill and no full `reunion` was run.

| what | outcome |
|---|---|
| The 20 changed trials, three times as they are and twice under `starve 50` | None failed. Starved, two had no verdict |
| `TestSmoke`, an older Accord that goes on, and nations that upgrade in turn, under `starve 50` | They pass, or have no verdict. The last failed once, when its upgrades were drawn out until they left no time between them. That now counts |
| `TestSmoke` starved under a load of up to 590, which left its Accord under 0.2 cores | Three runs of three failed its own demand that something is borrowed, which is unchanged. The audit took nothing late for lost. The longer waits and the reading took up to two minutes |
| The trial of the greedy desk, under that load | It failed on a 503, which it has never allowed |

## The mends, checked by another model
At `6c96e45f`. With no stolen time, these checks are as strict as at `c640f28b`, but for a second cancellation's copy, where the old one was wrong. Under stalls they are still weaker.

| mend | verdict |
|---|---|
| `hosttest.NoVerdict` | Mended. The planted panic fails |
| `own_orders_at_once` | Mended. 404, 200, 404 fails |
| No verdict | **Mended in part.** Of 179 planted violations, none passes beside a stall of a quarter of a second, a second or the whole run. The first leaves none without a verdict. **One second, at the wrong moment, leaves 14**: seven false retryable refusals, five of late news, and two of grants that did not run |
| The longer waits | Each has an end. With them forced on, `TestSmoke` and full-size `chaos` pass, and neither reading waits out its 60 s. On a starved host they can add minutes to each drill |
| `.ci/run` (read only) | Mended. Without `--release` it still ends well with tests unjudged, and says so |
| `tooLate` (read only) | As strict with no stall. With one it still subtracts more than was stolen, and lists the test |
| A silent nation | Mended. It can no longer pass |
| `reunion` | Mended. All of it ran once, in 3 min 19 s on six cores, with its replicas pinned to those |
