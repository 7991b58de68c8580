# Bug 502: a nation answered before its stations had the answer

Models that checked the promises and tested recovery found it. What was left of [bug 284](bug-284-two-branches.md), [bug 303](bug-303-a-rollback-past-a-delivered-loan.md) and [bug 173](bug-173-windows-in-the-past-after-a-thaw.md) had the same cause.

## How it showed
A write was answered once most replicas had it, and the copy left twice a second. If most disks were lost or went back in between:

| what happened | test |
|---|---|
| An acknowledged order was gone. On real processes, 5 of 60 were. | `TestTheLastOrderOutlivesTheLossOfEveryDisk` |
| Sent again, it was refused with `ran: no`. In one run the first had run. | `TestALostOrderThatIsSentAgainIsNotSaidNeverToHaveRun` |
| An order that had ended was open again. | `TestAnOrderThatHasEndedIsNotOpenAgainInANewLife` |
| The rollback was not noticed, and the window was granted twice. | `TestDisksThatGoBackPastTheLastOrderDoNotGrantItsWindowAgain` |
| A lender in a cut didn't notice that it had lost a loan. | `TestALenderThatGoesBackPastItsLastLoanHaltsEvenInACut` |

## The fix
A position in the log of changes is **safe** once a majority of the nation's stations has flushed it. Nothing that rests on a later one leaves the nation (`node/safe.go`). The wait comes after Raft, so the ledger's rules don't depend on it.

`spec/quorum.pml` was written first. It decided these rules, and fails without each:

| rule | why | test in `node/offsite` |
|---|---|---|
| A reading needs a majority too. | Half of an even number meets every majority of the same stations, but not one from before a removal. | `TestAStartWaitsForHalfOfItsStations` |
| A station that has lost its disk counts in no reading until it is refilled to the end, by a ledger that has itself read a majority. | Otherwise an old ledger fills it, and then takes its word. The station keeps that mark on its disk. | `TestAStationThatLostItsDiskVouchesForNoStart`, `TestARefilledStationCountsAgain` |
| Stations change one at a time, each change once a majority has caught up. | Two such majorities always meet, so no joint quorum is needed. | `TestAStationThatIsUpIsSparedOnlyOnceMostHaveCaughtUp` |
| A new life seals a majority, reads it to the end, and only then begins. | An old site could confirm an order between a reading and a later seal. A life used to begin after 2 s with none read. | `TestANewLifeWaitsForAMajorityThatHasKeptItsDisks` |
| Every head of the copy names its life. | A new life sends again the history that it shares with the old site, and those heads would have let that site go on. | `TestAnOldSiteFindsEveryStationSealedFromBeforeTheLifeBegins` |
| A 404, or a list that is called complete, needs a fresh reading. | A snapshot of running machines remembers an old one. A write needs none, since a station takes only a piece that follows its newest. | `TestARereadShowsThatARunningLedgerHasGoneBack` |

The seal is an ordinary piece, so the last release's stations take it. It comes after the vote, so that a rehearsed restore stops no running site, and newer disks can still be put back.
Once every station is heard there is no more to learn, so that counts as a quorum even if most were empty. A ledger that was never copied counts empty stations, or no nation could be founded with one down.

Pieces are now smaller and more. So a station holds 1 GiB, where it held 256 MiB, and a recovery commits many pieces at once. Open orders are sent again every day, so that none outlives its pieces (`TestOpenOrdersOutliveThePiecesThatFirstHeldThem`).

## What no majority bears
- A station whose disk goes back at the same time as all the replicas' can't know that. The model fails then, unless every station is heard. So a start still waits for all within reach.
- Removing a dead station, adding stations while most are down, and `boreal recover --accept-loss` are the operator's word.
- A nation with no station waits for nobody, since waiting for partners would stop it in a cut.

A snapshot of running machines can also show an order's earlier state, until its leader next calls a station. That is within 3 s. Closing that would put a round trip on every read.

## Rejected
- *Sending sooner, without waiting,* only narrows the gap.
- *Stations as Raft voters* would hold the whole log, partners' deeds too, and a majority of voters could still be all replicas.
- *Writing to one of two stations, and reading both,* would bear one dead station. But two sites could then each confirm at their own.

## Cost
Each answer waits for one more fsync and a round trip to the median station. A loan pays that at the lender, at the witnesses and at the borrower.
These are median waits for a grant at the leader, with three replicas, nine stations and no delay between them. All shared one disk of a busy 32-core virtual machine, so they are rough. A follower added 1 to 8 ms.

| load | before | after |
|---|---|---|
| 200 orders with pauses, while a full-size drill loaded the machine | 43 ms | 83 ms |
| 400 orders, each sent as the last was answered | 3 ms | 20 ms |

The second row is the bound of 50 rounds a second. A round goes only to a bare majority, so 60 stations flush about 1,750 more times a second at most. A desk that needs more sends batches, or orders side by side.

Without a majority of its stations a nation confirms nothing, and soon answers no read, since its ticks go on changing the ledger. It also sends nothing, even of orders that were safe: the gate knows the log's end, and not what each message rests on.
So such orders can expire, where partners' stations used to carry them. A second station that is listed and not yet started stops a nation in the same way.

The copy now travels on the leader's line to each station. On a connection of its own, one lost link at the leader would have stopped the nation (`TestALeaderThatAloneHasLostItsStationSendsTheCopyThroughASibling`).
Building the gate also showed bugs [730](bug-730-two-branches-with-one-hash.md) and [731](bug-731-a-halted-ledger-confirmed-a-retry.md).

A segment waits at the gate too, which a grant's notice at first left out. On a starved machine `TestAFloodOfGrantsLosesNoneOfThem` then missed 47 windows of 118,441, probably for that reason.
A slow wait now lengthens the notice as a slow commit does (`TestSlowStationsLengthenAGrantsNotice`).
