# The last check of ledger 45

## What earlier releases stored

`bench/bugs/lib/stored.py` had the program of each release store orders and settings under load, and `2d4950d4` open them. Each trial ran once, five at a time on ten busy cores. Backups and folders are restored with the stations' copies.

| ledger | drained; killed; a backup; a killed replica's folder | upgraded one nation at a time, under load |
|---|---|---|
| 40, 41, 42 | whole, with 393 to 548 orders each | can't run: their stations speak a wire that this release refuses, as the changelog says |
| 43 | whole | none wrong of 1,882 orders |
| 44 | whole | none wrong of 1,807 orders |

## A rename broke the console

The first full run of CI, on `b3fe131c`, failed in eight of the console's tests, and in no other stage. We stopped it before its benchmarks.
A search and replace had renamed a function of the console's where it was called or imported, but not where it was passed to `map`. So the satellite's page threw. Go's compiler had checked the other renames, and we ran no browser before landing them.

**A wrong guess cost ten minutes.** The console's tests had run for 13 minutes, and we took that for their usual length. Each failing test was waiting out its 90 s, and `go test` prints nothing until a package ends.

The second run, on `31c16d60`, began while the first one's trials were ending. It took the time that was meant for the checks below.

## What was not repeated

| check | how far it got |
|---|---|
| [The outside check](promises-at-ledger-45.md), on two seeds after the last change | One seed, at `09306524`, and eight scenarios after its fixes. The rules of time on board, of halts and of lending have changed since |
| 20,000 simulator seeds on the last rules | 3,250 from 94000000 on, and 50 treacherous ones, at `2d4950d4`. None failed. Each change had some hundreds of its own |
| The package, an install from a git URL, and a clean clone on two cores | [Not since the package was first made](a-release.md). The tour was run on the checkout's program |

## Plain names

Six types were called `line`, and a *doubt* meant six things. Fields of messages kept their numbers.

| was | is |
|---|---|
| `line` in `node`, `station`, `feed`, `wire`, `sim` and `drill` | `stationStream`, `ownerStream`, `sourceConn`, `watchedDialer`, `stationStream` and `figure` |
| a doubted station | `UnknownStations` |
| a doubted orbit | `needRecheck`, `RecheckVersion` |
| a doubted timetable | `replaceable` |
| the doubt of a clock | `ClockErrorS` |
| doubted hearsay | `mismatches` |
| the doubt about a list | `incomplete` |

*In doubt* now names an outcome that is not known. Many comments, variables and tests' names still use the old words.
