# Tests that were replaced, a third time

Physics, campaigns, amendments and a new carriage of deeds changed about a hundred files of tests and checks. Someone who wrote none of that read the
changes since `6fab657`, as [before](replaced-tests-again.md), and the later edits to tests that were new. No limit of a drill and no assertion of an
existing model was loosened, and `.ci/run` only gained a package.

## Tightened

- **A planted bug had stopped compiling.** A struct gained a field, so "an old boot's certificates are counted on" was no longer tried, and only a long
  test said so. Mended, it is found by seed 5. The other 22 are all found.
- **An overfull giver's deeds wait and none is lost.** The feed's test of that went when the rule moved to the collector. A trial still showed that
  reading stops, but nothing showed that it goes on. `TestAnOverfullGiversDeedsWaitAndNoneIsLost` does. It fails if the collector reads on, and if it
  passes over what waits. The second mistake passed every other test of `internal/rules/control`.
- **The large campaign was judged by p90 in place of p99,** since the p99 of 2,000 orders varies fourfold by itself. A stall of 400 ms, planted at a
  campaign's start, passed that: p90 went from 4.9 to 5.8 ms, and p99 from 10 to 222. The p99 is back beside it, and may be twice the larger of the
  run's own and 21 ms, the worst that was seen alone. That is looser than the first draft on a quiet run, where honest code came to 1.7 times.
- **The story `stolen_key` had lost its point without losing a step.** Its forgeries now all fall at the first hurdle, as out of sequence, so none was
  shown to be void or too far ahead. It now also forges the very next numbers.
- **The simulator excused chunks of a later edition or a former key in every seed.** It now does so only in those that amend the charter.
- **The auditor came to free the seconds of any `no_record` order that its satellite had cancelled.** Seed 1100127677830 had blamed a ledger that rightly
  freed them after its time was set back. But no other ledger may, since it can't know. The excuse now needs a wrong clock at that nation
  (`TestOnlyAWrongClockFreesTheSecondsOfAnOrderWithNoRecord`), and the seed still passes.

**One rule is weaker than it was.** Deeds' numbers used to be compared within a mandate, so that an old key could not use them up for the next. Now they
run on across mandates. A void deed with the next number takes the true one's place, and raises the number in a later ruling. It doubles no quota and is
reported, and it takes the key that signs the log, which can fork that anyway. We left the rule. The story shows it, and the [guarantees](../docs/guarantees.md) list it.

## Sound as they are

- **`TestAFewSeedsWithCampaigns`** plays the same six seeds with the same checks. It plays more only until one has ordered a scene again.
- **`cancelled_orders_nothing`** is an added check. `comes_to_rest` still runs, and only no longer counts as finding that planted bug.
- **`TestAFloodOfGrantsLosesNoneOfThem`** failed on four cores, and is unchanged. The system was mended; see the margins below.
- **`TestAnAccordIsUpgradedUnderLoad`** borrows for hours 4 and 5. Its judge waits for every order to end, so its loans are now seen through as well.
- **`TestAClosedStationsContactsMoveToOtherAntennas`** works out from the orbits which contacts can move, and wants at least three and as many new ones.
  It counts them and does not match them. This and the last were changed before their first commits, so we could judge only the result.
- **`TestShift`** no longer needs `BOREAL_LONG`, and runs axe after each step. Its click on the map checks the longitude and hemisphere, where it checked the latitude.
- **`TestAnAreaIsCoveredThoughLeadersDie`** gained a busy desk, and so counts only its campaign's orders.
- **The story `late` and `TestHardwareLimits`** sign off where they used to empty the recorder directly, or not at all. A repeated order still doesn't run again.
- **`maxOrders`** grew by 15,000 for the six hours that data can stay on board. The flood of tombstones still fills a lane to exactly that.
- **The simulator appoints a pilot again** if the new one has lost its ledger. That is what people would have to do, and excuses no check.
- **The auditor's excuses for physics** need a burn, a blackout or a lie in the record, so they never apply to the older workloads. Drift excuses nothing.
- **The carriage of deeds.** `TestANationThatReturnsFromACheckpointKnowsAllThatOneWhoStayedDoes` lost an excuse. The lying partner tells the same lies in another log,
  and its victim is now awaited to have the first history before it is shown the second. The tests of a backlog of authority that yields, and of the proposer's rest, went with their rules.
- **`TestSignaturesCoverEverythingButAddresses`** skips what rulings set. A charter's file has no such fields, but for `changes`, which has signatures of its own.

## Four later repairs, and one rule

Someone who wrote none of them checked these.

- **`TestNoServerCanPoseAsAnother`** (`2cc710e`) is as strict. It tries the same three forgeries, each on a charter of its own. Without the check of the server's key, the two that TLS itself doesn't stop get through, and it fails.
- **"A restart forgets the lane's count"** (`394e115`) is the same planted bug, one line earlier, where its text is unique again. Seed 1 finds it, by the same check.
- **The reference's blackouts** (`fefc220`). The reference changed, and not its test: the naive twin always lost those orders, and the long comparison fails without the change. It does lower the reference's total, and so eases
  fill, but only if one satellite is closed twice and the first notice could not reach it.
- **The month's partners** (`9d9dbe9`) echo no deeds, which a mirror rightly refused as another nation's. It is a benchmark and checks nothing. Its mirror holds no partners' deeds, so its disk and memory are on the low side. Two days of history build with it.
- **An order with an empty proof** (`9af4aca`) is judged as one in an hour without deeds, which is sound. It had no test. `TestDeedsThatNoOrderRestsOnTakeNoRoomFromOrders` fails without it, and sees every such order go up in its last contact.

## Thin margins

- "A ledger ignores blackouts" is first found by seed 227 of 300, so a change of rules may well move it out of reach.
- The large campaign's p90 rose by 45% in our one honest run, on a busy machine, where 50% fails.
- The flood of grants failed our one run of it, on three cores of a busy machine. It lost no order, but 47,501 windows came where it wants 50,000. We left that limit.
