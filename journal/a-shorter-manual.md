# A shorter manual

## The problem

The README and `docs/` had grown to 57,000 words, one sentence for each fixed bug, and mostly in our own shorthand. Two thirds of the README was a table of bugs.
A reader who was new to the project could not tell a rule from a corner case. The aim was 28,000 words, with a first path of under 2,000 for a desk, an operator and a contributor.
The long pages are at `09306524`.

## The desk's pages

The rule: say each fact once. A field's meaning is in the OpenAPI document or `--help`, which are made from the code. A page has what spans several fields or calls.

| was | words | is now | words |
|---|---|---|---|
| README | 1,976 | README, and `known-issues.md`, grouped by cause | 950 and 1,250 |
| `api.md` | 5,786 | `orders.md` for what answers mean, and `api.md` for what all calls share | 1,200 and 1,400 |
| `bulk.md`, `campaigns.md` | 1,251 | `bulk.md` | 500 |
| `imaging.md`, `data.md` | 1,447 | `imaging.md` | 560 |
| `stapi.md`, `console.md`, `timing.md` | 3,088 | the same | 1,100 |
| `glossary.md` | 2,085 | the same, with the code's words apart | 1,050 |
| `desk.md` | 1,596 | the same commands, since a test plays them | 1,550 |
| changelog | 7,713 | every step and changed behaviour, without the lists of fixes | 3,400 |

- **Dropped, since the program says it:** the tables of operations, fields and error codes (`/docs`), STAPI's routes (its own links), and the console's alarms, each of which explains itself.
- **Moved into the OpenAPI document:** `Boreal-Progress`, a dry run's bound, a watch's events, a gift's states, the balance's time limit, and which fields of a policy count as set.
- **Dropped, since no user acts on it:** the names of tests, the orders' index, the Go client's inner timeouts, and why some refusals are retryable. The tests and the other journal entries have those.
- **The lists of fixed bugs** are in [the index of bugs](bugs/index.md).

The known issues stay table rows, since `internal/lint` matches each row with the tests that are expected to fail. It now also checks the README's count, and that the bugs which the README names are open.

`api.md` was split and not just cut, because a desk on the command line needs its first half, and only a programmer its second. No reader who is new to the project has tried the result.

## The operator's and the contributor's pages

Eighteen pages had 39,000 words at `09306524`, which still has all that was cut. The aim was 17,000. Thirteen pages are left, with about 18,700.

| what | went to |
|---|---|
| `lost-disks.md`, and the steps of `roster.md` | the runbook, where the program's messages already sent people for a new life |
| `keepers.md` | `recovery.md` |
| `orbits.md` | `fleet.md` |
| `rulings.md` | a section of the architecture |
| the steps of founding, from `charter.md` | `deploy.md`, so that one page leads from nothing to a first order |
| the promises in `roster.md` and `orbits.md` | a new section 11 of the guarantees |
| every table of tests, with what each shows, word for word | [`internal/lab/evidence.md`](../internal/lab/evidence.md), which `internal/lint` checks |
| each limit's reason and finer print | [why each limit stays](why-each-limit-stays.md) |
| the table of metrics, the flags, the lists of workloads and routes | cut: `/metrics`, `--help` and the OpenAPI document have them |
| the tuning of lending, of heartbeats and of the stream to keepers; the lesser fields of a drill's report | cut: the comments in `rules/lending`, `rules/control`, `rules/health`, `node/offsite` and `lab` have them |
| seven rehearsals that only repeated the runbook's commands | one that shows how `up` takes new keys |

**Why not 17,000.** The guarantees and the limits take 6,500 words with no reasons and no tests left in them, since no promise, assumption or exception may go. The runbook's 3,600 are steps. Any further cut would have come out of those.

**What was found stale.** `boreal restore`, `boreal recover` and the status sent the reader to "A new life" in the runbook, which had moved to another page. The runbook's section on a halt offered only a new life, where a recovery keeps every order.
A recovery had no rehearsal, so one was added, and run. `CONTRIBUTING.md` named two ranges of seeds, from 3000000 and 900000000000, that the simulator no longer has.

**A cost.** `TestANodeServesEveryMetricThatIsNamed` checks the metrics that the alerts and the runbook name. The runbook now names fewer, so it checked fewer, until `deploy/testdata/metrics.txt` took the old table's names.

## A comparison with the long manual

A model that wrote neither compared the guarantees, limits, runbook and changelog with those of `09306524`, line by line. It put back about 550 words, in `5db7785c`.

| kind of loss | for example |
|---|---|
| a step that had become unsafe | Before a reinstatement, the old pilot was to lift all its blackouts, and not only those of satellites that are fit |
| a lost precaution | Move the other history's folders away. Put the copies of the keys away. Mend the clocks before setting the time. A grant that covers too many satellites lifts no revocation |
| a promise that had grown | A replica that is behind "gives no final answer". A pair comes back with any old disk, despite bug 581 |
| a lost condition | `node recover` needs keepers of this release. `safe_mode` is said only once the satellite has reported |

The aim of 28,000 words is missed by about 2,000. It found under 100 that were said twice and needed only once. The limits and the known issues still overlap, since one says where a promise ends and the other what to do.
