# Bug 502: a nation answers before its stations have the answer

**It is open.** Models that checked the promises and tested recovery found it. What is left of [bug 284](bug-284-two-branches.md) and [bug 303](bug-303-a-rollback-past-a-delivered-loan.md) has the same cause.

## How it shows
A write is answered once most replicas have it. The copy leaves twice a second. If most disks are lost or go back in between:

| what happens | expected to fail |
|---|---|
| An acknowledged order is gone. On real processes, 5 of 60 were. | `TestTheLastOrderOutlivesTheLossOfEveryDisk` |
| Sent again, it is refused with `ran: no`. In one run the first had run. | `TestALostOrderThatIsSentAgainIsNotSaidNeverToHaveRun` |
| An order that had ended is open again. That was seen for an executed one; the test cancels. | `TestAnOrderThatHasEndedIsNotOpenAgainInANewLife` |
| The rollback is not noticed, and the window is granted twice. | `TestDisksThatGoBackPastTheLastOrderDoNotGrantItsWindowAgain` |
| A lender in a cut doesn't notice that it has lost a loan. | `TestALenderThatGoesBackPastItsLastLoanHaltsEvenInACut` |

## What has been done
No fix has been tried. Two things that it rests on are in place: [a keeper confirms only what it has flushed](bug-506-a-keeper-confirmed-what-it-lacked.md), and [the copy has every setting](bug-504-a-new-life-lost-the-policy.md).

## The design, not yet modelled or measured
Call a position in the log of changes **safe** once a majority of the counted keepers has flushed it. `Copy.Progress` works that out already. Nothing may leave the nation that rests on an entry beyond the safe position.

1. **Send at once.** A commit wakes the senders. Each station has one piece in flight, and its next piece has all that came meanwhile. Partners stay on the beat. A slow minority costs nothing.
2. **Wait after Raft, in two places.** A proposal returns, and a barrier ends, once the log's end at that moment is safe. The barrier matters as much: a read or a retry would otherwise show a grant that is not safe. A read must wait for the position of the snapshot that it uses.
   Followers learn the safe position and its hash from the leader, outside the log. The ledger's rules don't change.
3. **Hold what is pushed** likewise: watches, segments, confirmations of receipts, heads of the two public logs, promises, pleas, countersignatures, earmarks' yeses and votes. A segment that left early is how a lost order ran.
4. **Every confirmed change moves the log.** Rosters and settings of the time don't yet. `on_board` needs none, since a new life takes every open order for sealed.
5. **Read a quorum.** A start already hears half of the stations, which meets every majority. A replica that thaws must do so again. A new life must not begin until half are read to the end without a gap; today it goes on after 2 s with none. A missing id is then 404 again, and a list is whole.
6. **Ask the time too.** A station's answer to a piece has its uptime, as its heartbeats do. Every grant then meets a sign of a freeze before it is answered, which ends [bug 173](bug-173-windows-in-the-past-after-a-thaw.md) (`TestTheFirstOrderAfterAThawGetsNoWindowThatHasPassed`).
7. **Without a quorum,** turn writes away with 503 before they are proposed, and say which stations are missing. One that was committed gets an answer that says its outcome is unknown, and its retry settles that.

### What the model must decide
- **A station with an empty or old disk** breaks the overlap of two quorums. An empty one must not count in a reading until a leader has refilled it. An old one can't know that it is old. Bearing f of those at the moment of the loss takes write and read quorums that overlap in f + 1, so a start should go on hearing all within reach.
- **Changing the stations** needs majorities of both the old and the new set until the new has caught up. Removing a dead majority is then the operator's word that nothing is lost.
- **An old site** must confirm nothing once the new life has read. So seal half of the stations first, and read them afterwards. Today the new life's first piece seals a station, after the reading.
- **Two stations** make a majority of two, so one dead station would stop all grants. Writing to one and reading both moves that cost to the start. A nation with no station would wait for partners, and so stop in a cut. It must go on as today, and keeps this bug.
- **Refilling** sends only the last week, so an order can outlive the pieces that hold it.

### Expected cost
One round trip to the median station, and its fsync, on each write. A loan pays that at the lender, at the witnesses and at the borrower. A nation that is cut off from most of its own stations confirms nothing.

### Rejected
- *Sending sooner, without waiting,* only narrows the gap.
- *Stations as Raft voters* would hold the whole log, partners' deeds too, and a majority of voters could still be all replicas.
