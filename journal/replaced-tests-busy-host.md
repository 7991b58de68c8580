# Drills on a busy host

CI's host twice withheld most of its processors ([bug 755](bugs/bug-755-the-host-took-the-processors.md)). A drill that then reports a missed deadline measures the host. No limit, workload, speed or seed of a drill has changed.

| outcome | when |
|---|---|
| passes | No check is broken, with no stall taken into account |
| no verdict | Every broken check is one of lateness, and holds if the kernel's stolen time counts as a pause. `boreal drill` and `go test` fail. Only `.ci/run` goes on, and lists the test |
| fails | Anything else, such as a lost, doubled or overlapping order, or a false final refusal, whatever the host did |

Before, a drill passed if stalls over less than half of it explained its lateness, and failed otherwise.
**So CI can now end well with deadlines unjudged.** Before a release, it must have passed once with no test listed.

`TestAStallOfTheHostExplainsOnlyLateness` tries every planted violation beside stalls of several lengths. None lets its check hold, and the test lists those that get no verdict.

| other change | why |
|---|---|
| The drill's waits for its last answers and its reading count only the time that the machine was given | They are no promise, and are the same with no stolen time |
| `own_orders_at_once` dates a repeated `not_found` from the first copy of the same cancellation, also if that is an order's second | The ledger answers every copy alike |
| CI runs `bench reunion --percent 5` | It is a benchmark, which CI only starts. It judges no deadline |
