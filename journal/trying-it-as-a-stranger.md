# Trying it as a stranger

Before 1.0.0, a reviewer ran the commands of the README, `CONTRIBUTING.md` and `docs/` as they were written: from a clean clone, with empty Go caches,
on two cores of a busy machine. It began at 808c08a. Each time below is of one run.

## Times

| | |
|---|---|
| `go run ./cmd/boreal up`: fetching modules and building | 105 s |
| from there until 321 processes were ready | 12 s |
| the tour's first order, until its receipt | 30 s, and 51 s in a second Accord |
| the tour's campaign, until all 15 scenes were covered | 29 and 31 s |
| from SIGTERM until all had stopped | 3 s |
| `boreal drill smoke`, `change-smoke` | 26 s, 46 s |
| `boreal simulate crisis`, `--seeds 300`, `--physical --seeds 300` | 45 s, 88 s, 74 s |
| the first change: the test that fails, `make lint` | 94 s, 77 s |
| `make release` twice, with empty caches | 356 s |

## What broke

| found | done |
|---|---|
| **Two clean builds of a release had different checksums** for arm64. | The release is compiled with one thread. See below. |
| `up` gave up if something had port 7400. | It finds free ports, unless `--port` was given. |
| The tour's order rested on three deeds, and `boreal deeds` called two of them in transit. | A deed has arrived once its receiver's ledger has it. |
| Just after a loan, `boreal status` and the console said that 0 asks were sent. A follower had answered. | Only a leader shows the count. |
| With `--endpoint` and no charter, the error was only "certificate signed by unknown authority". | It says to give the charter. |
| After a change of roster, an export called itself edition 0. `open` answered as if nothing had been closed. | Reworded. |
| `boreal close 17` was refused, since Aldmark isn't that satellite's pilot. `coast.geojson` didn't exist. The Go example used a campaign's id again. | The examples now run one after another. |
| `boreal open 17 [--at 15:00]` reads as "open it at 15:00". It lifts the whole blackout at once. | The page says so. |
| The runbook's rehearsed blackout of an hour was over in 12 s. | It lasts a day. |
| On one machine, the three hosts of a drill shared a data folder. | Each has its own. |
| No page said how to import the Go client, or where systemd's unit looks for a new life's key. | One sentence each. |
| All four pictures of the console lacked the Roster page. | Taken again. |

### The checksums

The two programs differed in 39 bytes, all in their build ids. One package, `rules/onboard`, had compiled to two forms, one with an unused type more.
Compiling it 40 times at each setting showed why:

| the compiler's threads | first form | second form |
|---|---|---|
| 1 | 40 | 0 |
| 2 | 24 | 16 |
| 4 | 20 | 20 |

So the test of releases could pass only by luck. Leaving the build id out would have hidden this case, but not one in which the difference reaches the program.

## What worked as written

- The examples of the API, STAPI, campaigns and imaging, with curl, the commands and Go. Every page of the console, also during a crisis.
- The runbook's rehearsals, and those of shares, recovery, upgrades and the clean stop. Adding and retiring a satellite and a station, admitting a nation,
  and replacing a charter key and a replica's key.
- A charter by hand, and `deploy.md` for three nations of three replicas, over TLS: founding, a rolling restart, a replaced machine, `--vouch`, a backup,
  and a new life from it. Each machine was a mount namespace, and ran the units' command lines as the user `boreal`.
- A drill on three hosts, a drill of an Accord that was already running, and `--audit`.
- The first change. `make generate` and `make console` changed no file.

## Not run

- **systemd,** which the machine wasn't running. `systemd-analyze verify` passed the node's unit.
- **The arm64 program.** It is static and for that processor, but was never started.
- **The full-size drills** (`crisis`, `change`, `chaos`, `overload`) and `simulate random --seeds 20` were only started, and `drill large` not at all.
- `set-time` and `overrule` were only seen to refuse when they weren't needed. Nothing was started from the export that `charter set-replicas` made.
- `make test`, `.ci/run`, `make figures`, and the commands of `performance.md`, `scale.md` and `bench/`.

## Left as it is

- At 60 times real speed, the console's first opportunity can be refused `no_pass` a few seconds after it was listed as on our quota. That happened once.
- An order to a halted nation is tried for 15 s before the command says why.
- After Ctrl-C, `simulate` finishes the seeds that it has begun, which took 68 s. It and `drill` then end with "context canceled".
