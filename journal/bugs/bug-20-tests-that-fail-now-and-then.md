# Bug 20: tests that failed now and then

## How it showed
Several trials, two feed tests, a console test and a drill failed on a busy machine, and some on an idle one. CI failed
`TestARevokedNationDoesNotComeBackUnasked/its_late_deed_credits_nobody` on work that was then not kept.

## Cause
Some failures were the system's: [bug 1](bug-01-a-leader-that-is-elected-again.md) and [bug 19](bug-19-a-lender-that-blinks.md). The others were the tests':

| test | what it did not wait for, or leaned on |
|---|---|
| `TestAStoresCrashCostsADiskOnlyIfTheOthersServe` | It restarted a replica before its siblings were current. They are asked once, so the disk was rightly kept. |
| `impersonate` | It copied a leader's log before that had applied all that a follower had sent out, and so forked. |
| `awaitPartners` | It read a status that could lag, and waited for positions in logs, not for deeds. A gift is answered one commit before its deed is published. |
| `leader` | It failed during an election. |
| `TestShift` | It measured the map before the page had settled. |
| two feed tests | One raced the save of a claim, and one the three quiet seconds after which an empty mirror counts as filled. |
| `TestAnAccordSpreadOverMachinesIsCutOnScheduleAndAudited` | It allowed 8 s for founding nine replicas, before the part that it judges. |
| `TestAReplicaWhoseLedgerRotsHealsWithNobodyToRestartIt` | It worked out its hour afresh for each order, and so could cross the hour's edge. |
| `TestHangingUpOnAnOrderThatBorrowsDoesNotRefuseIt` | It hung up after a fixed time, which could be before the ask was sent. |

CI's failure was `awaitPartners`' too. In that work a deed reached the mirror first, and was copied into the ledger up to 100 ms later. The trial saw the log's
position, listed the deeds in between, and missed the late one. With the copying slowed to every 1.5 s, it failed in the same words in both of two runs.
Here a deed is committed together with its log's position.

## Fix
Each test now waits for the condition that it needs. `awaitPartners` also waits for every deed, and the revocation trial checks that the early deed stands as well as
that the late one fell.

`TestReplicasThatForgetOrOversleepGiveNoWrongAnswer` is unchanged. Its last step borrows from a nation that has just restarted, and so met bug 19. Moving that
order to an hour that needs no loan would only have hidden the bug.

## Tests
Those above.

## Cost
The spread drill takes 32 s longer.

## Review
Each changed test is as strict as it was, or stricter.
- The spread drill's 40 s come before its workload begins, and nothing that it judges has changed.
- The ledger's rot is tried with the same orders. An order in the next hour would rightly have been granted.
- The trial of hanging up fails when a hang-up is made to refuse the order. It still fails if the answer comes first.
- The others add a wait before an unchanged check, and `awaitPartners` and the revocation trial ask for more than they did.

One more cause was found. Tests in `node`, `web`, `station` and `feed` let the kernel pick a port, closed it, and listened there later. Another socket could be given it
meanwhile, and one run failed with "address already in use". They now claim ports as the launcher does, below those that the kernel gives out (`lab/ports`).

Simulated seed 720007694 was a false alarm of `enough_happened`. Its only undisturbed grant had been cancelled on board, as its owner asked, and ended `no_record`
because the satellite lost its disk before the receipt came down. Such a grant is no longer due (`TestAGrantIsNotDueOnlyIfItsSatelliteCancelledItAsItsOwnerAsked`).
On review the old check was wrong, and the new one is as strict otherwise: it wants both the owner's request and the satellite's own log of the cancellation,
and never excuses an order that ran.
