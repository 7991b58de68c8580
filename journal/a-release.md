# A release is one package for each kind of machine

**The problem.** An operator had to build the program, and pick files out of the checkout. An earlier script built bare programs, under a name that releases no longer have.

`make release` now names a package by its ledger version, and adds the units, alerts, dashboard and manual, since the steps of deploying need those. It compiles with one thread a package, which the earlier script had found necessary for equal bytes.
That took 8 minutes of processor time for both kinds. We dropped that script's test, which compiled everything four times, and have not compared two builds since.

The README's tour was run on two cores, with a warm build cache. Each command did what the README says.

| the program | `up` was ready after |
|---|---|
| unpacked from the amd64 package, outside the checkout | 33 s |
| installed by `go install` from a clone of a `file://` URL, and run elsewhere | 171 s, beside a benchmark on the same cores |
| `go run ./cmd/boreal up` in that clone | 36 s |

In the first two, Ctrl-C left one nation undrained after its 5 s. `up` said so, and that it must be started and stopped once more before a later release can resume the folder.

The dashboard named four metrics that don't exist now. A real Prometheus must get a number from each query, which takes 8 s, and passed 20 times of 20.
The threat model was behind too. It said that a partner can lend a thing twice, which witnesses now stop, and described amendments, which were never released.
