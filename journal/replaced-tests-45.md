# Replaced tests: ledger 45

A second model, which wrote none of these, read the diff from `39a8fefa` to `cdb37b84`: every test that the release had, the auditor, the simulator, the workloads, the check of promises and `.ci/run`.
It compared that with [the authors' list](replaced-tests.md#with-the-desks-return) and [that of `567762f6`](replaced-tests-desk.md). It ran no drill, no scenario and no browser. Verdicts are by reading, unless they name a plant or a run.

## Weaker without need, and strict again
Each passes as restored, so none hid a bug.

| test | what it had lost | now |
|---|---|---|
| `TestANationSpendsNoCommitOnHearingOfOthersDeeds` | **No list named it.** The news could share a batch with any command, and not only a tick. That was for a change to earmarks which did not come back | As it was. 20 runs pass |
| `TestAFileOfOrdersIsReadAsSavedOrSaysWhyNot` | It was deleted. Its stand-ins read no JSON with a byte order mark or in UTF-16, and would pass if `"satellite": 5.0` were refused | It is back, with all eight cases. Errors name a line, where they named an order |
| the tour's `orders.txtar` | Its second order is refused and no longer invalid, so nothing showed a row that has a problem in place of an order | `TestAnOrderThatIsTurnedAwayIsShownBesideTheRestOfItsFile`, which fails if such a row is not counted |
| `TestOrdersAreAcknowledgedNowUnlessTheySayOtherwise` | Its successor wants the field left out, so nothing in CI showed that STAPI's default is `now` | `TestASTAPIOrderIsAcknowledgedNowUnlessThePolicySaysOtherwise`, which fails if `in_turn` is planted |
| `TestPromisedLoansAreSafeFromLiarsAndNewLives`, and the hunt for its planted bug | **No list named them.** Seed 1000000000000 had gained urgent orders, and so played another run | The first ten million treacherous seeds gain nothing. That seed finds the planted bug |

## Weaker, and left so
| test or check | what it has lost, and why |
|---|---|
| `TestNewSeeds` and the property tests | Their seeds [follow from the tree](a-shorter-ci.md#seeds), so a second run of one tree tries nothing new. The counts are the same, and `make soak` draws others |
| `.ci/run` | The race detector and the long tests that only compute have their folders in memory, so only the short run gives those packages a real disk. Four drills have 12 cores and share the disk, which is harder on them |
| `TestAnAccordSpreadOverMachinesIsCutOnScheduleAndAudited` | Its orders and cut are the same, byte for byte, and it demands more. But its two new faults come a wall second after the cut ends, so the auditor excuses what they touch in the last 15% of the run |
| the refusals of replacements and of all-or-nothing batches | They are judged less sharply than others, as the earlier review says. No order of `39a8fefa`'s kinds is |

## As strict, or stricter
| test or check | why |
|---|---|
| `TestAChangeGoesToEveryStationAtOnceAndWaitsOnlyForAMajority` | It fails if the gate is planted to wait for one station, or for all three. It allows no wait where its forerunner allowed 20 ms |
| `TestStationsWithSlowDisksKeepUpWithABusyNation` | Its load, its 600 ms and its limit are the same. A flush may now cover many pieces, as at a real station |
| `TestALateCopyOfAnyWriteChangesNothing` | Every old case is there. The three exempt routes are new, and `TestARehearsalChangesNothing` fails if a real batch stands in for the dry run |
| the tests of bugs 505, 1125 and 1160 | They have only lost their expected failure. `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete` had relied on bug 505 |
| the script of bug 1160 | Where the removal is refused, its first two forms now play the control. So only its third form and the ledger's tests still remove a station early |
| outside: `no_overlap` and `budgets`, in `f9506805` | A superseded order now counts for longer. The old rule for a lost one stands |
| outside: `resumed_watch`, in `f9506805` | It is new since the release. It starts afresh after a stream without ids, but blames one outside a halt, and one that took an id from before it |
| outside: `audit_trail`, `tokens` | It wants a line for each order that shares an id. A task token may send the new kinds of order |
| outside: the scenarios and plants | No old scenario's size, script or time to drain has changed, and every plant is there. Most reserve more cores, which no list named. That only keeps them apart |
| lane numbers, in the auditor and outside | Only an order that an urgent one has passed may get another, and that claim is checked. Without urgent orders the rules are the old ones |
| `DealtBudget` in place of `Share` | The same without pieces, and no older fault test has a share that is small |
| the built-in workloads | Both programs write the same bytes for 30 of the 32 at seed 1, and for five more seeds of `random`. `large` and `crisis-10x` were not compared at full size |
| the pinned seeds 730051605 and 2313295029 | Their remainders give them none of the new kinds. A new divisor in `kinds.go` could |
| the console's tests | Their window is smaller, and their new waits are for what the page now does first. `set` unfolds a control by script, so it wouldn't notice one that a user can't unfold |
| the stand-ins for backups and streams | They send what a replica does, and the tests demand the same |
| `TestACallerThatIsPushedOutLeavesTheLine`, `TestALobbyFullOfMembersWaitsForOneToLeave` | They are only renamed, to `TestACallerThatIsPushedOutLeavesTheQueue` and `TestAListenerFullOfMembersWaitsForOneToLeave` |

## Promises
None was dropped. These say less than they did, and the manual says so:

- A lane number can rise, and so the order of acknowledgment change, if the owner sends an urgent order.
- A small share that is dealt in pieces has nothing of most hours. Only a new charter can do that.
- A revocation is lost if the replicas' disks and most stations are, and a snapshot of running machines trusts its tokens until a station answers. That was so before, and is what remains of bug 505. It is now a limit.

## Programs that follow the earlier manual
Both programs were run, and each one's commands against the other's replicas. Nothing is gone from the OpenAPI document, the commands and their flags, the metrics or a drill's report.
`apidiff` finds one break in the Go client, which the upgrade steps had. They lacked these, and now have them:

- The new `order submit --file` fails at a replica of ledger 44, and a file has a limit.
- A watch of many orders, in Go and on the command line, may repeat or merge events where it ended with an error.
- `order history` prints more below its table, STAPI lists a second product, and more structs have new fields.
- A draft with a small share gets a field that earlier releases refuse, even if it says `spread`.
- High seeds of `random` and of `simulate` draw other runs.
- A policy of `in_turn` changes what a program gets if it leaves `acknowledge` out.
