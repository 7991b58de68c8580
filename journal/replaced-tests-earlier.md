# Tests that were replaced up to `164d889`

When a fault test fails, the system is to be fixed. If the test was wrong, its replacement must be as strict, and someone
who didn't write it checks that. This is that check, up to `8c61c41`. We also read the history of the tests and of the
auditor for changes that nobody had announced. We found no wrong answer hidden by a change. Five checks were too loose.

## Tightened

- **`enough_happened`** excused any nation's fallen grant in an hour with a revoked lender's deed, and `no_overlap` had
  the same excuse. Four bystanders' grants, planted, passed both. Now the nation must have been given something in that
  hour. Seeds 1 to 1,000 pass. The later excuse for `no_record` needs the satellite's log as well, and is sound.
- **The antenna test** was eased from two thirds of contacts being long to a half. They are 74%, 82% and, with scarce
  antennas, 63%. Two thirds is back for the first two. The third is held to 60%, so it is still easier than at first.
- **`TestEveryOrderRunsOnceOrExpiresThroughKills`** became stricter by naming an order, but no longer showed that
  anything ran after the restart. Now that order must run in the new boot. It had not failed before.
- **`TestAForkIsBlamedOnItsOwnerEvenThroughARelay`** was at fault: it counted on one of two orders of events. But fixing
  the order left the other untested. That now has its own test, and both passed 10 of 10.
- **The black-box check of sealing** was taught to excuse a station that had just woken. Stations now mark every such
  plan `late`, which the check skips, so it could no longer fail. It now wants that station to have started or woken
  within 10 s, which holds for 565 late plans in three records. The auditor never trusted the mark.

## Sound as they are

- **`TestDamageFoundWhileRunningIsSetAsideAtTheNextStart`.** Without its wait it failed 4 times in 150, each time with the
  right answer and the damage unnoticed. With it, 0 in 300. The assertions are the same.
- **The replicas' test network** now hands over a backlog packet by packet, which allows more orders of events.
- **`TestUpRunsAnOrderAndResumesHoweverItEnds`** forked from a thread that could end, and so killed its own child. The
  launcher keeps its threads. No limit or assertion changed.
- **`lost_ledger_halts`** gained four excuses. With a ledger planted to ignore its partners' proof, it fails 20 of 500
  seeds, and 21 without the last three. In the odd one both witnesses had lost their mirrors. That bug is now kept planted.
- **Deeds of a restored nation** are told apart by their hour. Every other nation's are checked as before.
- **`honest_is_believed`** lets a doubt pass only if the two nations really hold different deeds. The honest giver's deed
  is still left out. That is a limit of the system, and `docs/guarantees.md` says so.
- **The simulator's follower** turns to relays sooner. That changes the model and not the system, so we flapped a link
  under the real follower, in six ways for 25 s each. The slowest of 530 notices took 1.2 s, against the 10 s allowed.
- **Seeds 1000754, 1000760 and 1002928** play other runs now, as a draw moved. We put the fixes on `65d3ff9` with the draws
  in their old order. All three fail without them and pass with them.
- **`TestAGiftWithAHugeProofDoesNotBlockTheLane`** has a smaller load, since the system now avoids the old case, which has
  a test of its own. It still fails with its fix taken out.
- **The stories in `eb7910e`** changed only in their times, as a relay's blocks were halved. No state or reason changed.
- **The fault words `isolate` and `bad_disk`** excuse no wrong answer, and each has a planted violation. One run on
  separate machines was void by its setup, and was played again with the same seed.
- **The black-box check of claimed quota** allows an excess up to a revoked lender's fallen deeds. The five cases that we
  read all came after a revocation, and the limit is now documented. Its other changes mended its own driver.
- **Not announced:** `cut_off_keeps_granting` now counts from when an order was due, which is stricter. Hours with a deed
  made during the final reading are excused, since their lists can't be whole. Some slow tests moved to CI's long run.

## Weaker, and left so

- `TestEndlessClaimsFillOnlyTheirNationsRoom` timed out under the race detector on a crowded machine, and CI now runs it
  only without. The test is unchanged. One run under the detector passed, in 14 s, but CI won't see a new race there.
- After a nation is restored, in at most a tenth of seeds, the simulator stops adding up quota at each instant. The
  auditor still checks the hours that the nation's deeds don't touch.
- All 11 planted bugs are found, but one only by seed 202 of 300. A change to the draws could lose it.

## A second review, up to `b63e941`

- **`within_quota`** was loosened in `4ece90d` after the `large` drill failed, and that was too loose. `b63e941` mends most of it.
  The test was plausibly at fault, since the givers' last lists are not read at one instant. That is not proved, and the
  violation rightly stands as unexplained.
- **It is not yet as strict as it can be.** A late deed that gives more than its giver holds never enters the replay, so
  `within_quota` doesn't see it, and `transfers_are_whole` excuses it for being late. We planted one of 200,000 J that named no
  credit, and every check passed. This gap is older than both changes. The excuse there should need a missing credit too.
- Any missing credit excuses the whole debit. Its number should at least have to be past its giver's last listed deed.
- It can also blame the innocent, when the named credit is listed but itself rests on a missing one. A planted case did so.
- **Of the five tightenings,** we read four in their commits, and each is stricter than what it replaced. We did not run them,
  but for the auditor's own tests, which pass. We did not see the black-box check of sealing, so it is still unreviewed.

## Since that review

These changes are by one author, and the next section is their review. [judging-a-drill.md](judging-a-drill.md) has the reasons.

- **The excuses for late deeds are gone,** from `within_quota` and `transfers_are_whole`. That closes the three gaps above.
- **One innocent case was replaced.** A late deed that passes on a credit which the lists lack is now a planted violation. In its
  place is a chain of late deeds with its credits listed. A record from before this change may fail on its late deeds.
- **`partners_within_10s`** also fails any catch-up of over 10 s. Its other witnesses are unchanged.
- Twelve new planted cases for these checks all get past the auditor as it was, and none gets past it now.

## A third review: those changes, and the joining of chunks

It covers `a3f1b31`, `3070996`, `4c65f7b`, `72487e0`, `a730f49` and `e446df0`. We played no drill for it.

- **The new reading was looser in one way.** It waits up to 10 s before the receivers' lists and 10 s after, and a deed that came
  in that time passed, however overdue. That could have hidden the stall in `crisis-10x`. Such a deed is now marked `awaited` and
  fails as it used to. `TestADeedThatArrivesOnlyDuringTheReadingIsStillOverdue` failed both ways before the fix.
- Reading the code, we found nothing else that the old auditor rejects and the new one accepts. The replaced case is stricter.
- **Both named false alarms are real, and are left.** A planted live order whose seconds are lent late fails `within_quota`, by a
  rule that is older than these changes. A catch-up of 9 s fails if the replica then gives no pulse until 11 s.
- **The reading ends,** within its 5 minutes at worst. With 32 stand-in nations that kept lending and 902,282 deeds, it took four
  passes and 10 s, the audit 7 s, and all of it 2 GiB, on 6 cores. Real lists cost more: three passes in `large` took about a minute.
- **Joining could hide a fork and blame a relay.** Chunks of two histories were joined, and failed as their sender's forgery. They
  now stay apart. `TestChunksOfTwoHistoriesStillProveTheFork` failed before the fix.
- Joining is quadratic but bounded: 70 ms for 16,384 chunks of one entry, and at most 8 µs a join, where a check takes 61 µs. An
  inbox that is blocked ends with its stream. We found no way to pass stale for fresh, since the last head is still checked.
- **The two tests with new constants are as strict.** A third had grown weaker unnoticed: `TestEachEntryArrivesOnceInOrderHoweverChunksTravel`
  appended at most 90 entries at once, which no longer overflows a chunk. It now appends up to 360.

## The mirror on a full disk

`TestAMirrorOnAFullDiskWaitsRatherThanSpins` asked that a mirror wait for its disk and keep its data. That made a replica's start
wait for data that can be fetched again, so the test was wrong. `TestAReplicaWhoseMirrorCannotBeWrittenNeitherWaitsNorSpins` bounds
the tries instead, and `TestAFailedWriteCostsOnlyTheMirror` asks for all the data back.

## A fourth review: that test, and the third review's own fixes

We planted a bug for each test below but `b6aecf0`'s, and saw it fail.

- **The full-disk test was wrong, and its bound on tries holds:** with the limit taken out, the new one failed 20 of 20. But nothing
  showed any more that a mirror comes back after a *start* on a full disk. `TestAMirrorComesBackWholeAfterAStartOnAFullDisk` now does.
- **`TestTheMirrorOutlivesARestart…` had grown weaker.** It sets `Distrust` itself, so no test led from a crash file to an empty mirror.
  `TestAStoresCrashCostsADiskOnlyIfTheOthersServe` now checks that, with real processes.
- **`f9ddd85` had dropped the longest horizon,** so logs kept for 24 days at most would have passed. It is back beside the 20 days,
  and there the vote must have lapsed.
- **`d2ffd07`, `b6aecf0` and `6fed018`** only add strictness.

## A review of the tests that came with vouching for the time

It covers `949d77a`, `35195c2`, `56821e4`, `e958acd` and `3de9678`.

- **These are as strict or stricter:** the skew without its cap, the new cases of `runs_once` and `endings_are_true`, and the
  pattern of "no safe mode", where only a name changed.
- **`rush` and `haunt` crowded out the ground's wrong clocks,** since one clock is wrong at a time. In 200 seeds, nations had 54
  where they had had 113, and stations 51 for 85. The two now strike only in runs without a skew, so skews are drawn as before. We counted 84 and 86.
- **Restores that are cut off hide a partner's proof.** Plain ones are now 12% of runs, where they were 10% before that change.
- **`FuzzDownlink` had lost its seed** with receipts that match by serial alone. It has both kinds now.
- **Two planted bugs were found by 1% of seeds,** so each would be missed by one change in twenty. Each has a fault aimed at it now.
  `reuseSerials` finds the reused serial in 12 seeds of 203. `hoodwink` finds the old boot's certificates in 8 of 59.
  The other rare ones are the partner's proof, 12 of 214, and the missing resend, 15 of 279. At 5%, 300 seeds miss once in a million or less.

## A review of that review's changes, and of the tests changed for speed and lending

- **`35159e9` gave the skews back at the cost of `rush` and `haunt`,** which struck in 40% of runs and never beside a skew. In 200 seeds,
  swapped disks fell from 291 to 106. The two now strike in any run, after its last skew has begun, so they crowd none out.
  That gives 171. All 14 planted bugs are still found, the last by seed 63. This change has had no review of its own.
- **Restores that are cut off** fell from 12% of runs to 7% (`ae51360`), but all are now aimed. We left that.
- **`hoodwink`, `reuseSerials` and `66efa36`** only add strictness. No other fault test's limit, timing, workload or seed changed.
- **Two tests of lending's pace were loosened with its rules,** and are not fault tests. A hungry nation may send 42 asks, not 24,
  with orders 10 s apart and not 2, for the whole hour instead of 95%. An allowance may take 3 s to reopen, not 2.

## A review of `7cb70d2`

It is as strict as its parent. Over seeds 1 to 400, rushes rose from 154 to 237, swapped disks from 232 to 364, and wrong clocks from 866 to 1,028.
No kind of fault fell by over 6%, which moved draws can explain: nations' clocks went from 199 to 192, stations' from 174 to 171, hoodwinks from 103 to 97.
All 400 pass at both commits. From `ae77913` to `7b59848`, fault tests were only added, and no limit, timing, workload or seed changed.

## A review of two excuses, after 3 of 10,080 seeds failed

- **`transfers_are_whole` was wrong (70003543).** A restored nation signed two deeds numbered 12. A sound nation lent one of them on, and
  that loan never arrived. A whole nation's old disks are outside the promises. But the excuse covered any credit from that nation.
  It now covers only those that its backup may have lacked. Four planted cases in a tainted hour still fail, and three pass.
- **`enough_happened` was wrong (70007507, 70008852).** A simulated satellite looks at its clock twice a second. Three windows opened 43 to 266 ms
  before a fault, and before the next look. A fault within 500 ms now counts as in the way. One at 600 ms doesn't, and a test holds both.
  Drills get the same half second.
- **`049b640` and `e674055`** were read for lost data and wrong answers, and we found none. We cut no power to check them.
  One doubt is left. Pebble believes that the mirror's log was synced, so it may take a hole that a power cut left for damage.
  The mirror would then start empty and be fetched again.

The narrower excuse of `98ddd95` had a review of its own. It is at least as strict as `bc93e37` on every record, and each of its nine
planted cases failed under some mutation of the auditor.

## A review of the changes from `31f82c4` to `0548275`

- **`TestAForkIsBlamedOnItsOwnerAfterARelayBroughtTheFirstHistory` is as strict as before.** Its owner is now overruled, because a sound one
  no longer signs a second history for a partner that shows it the first. An overruled owner sends just what every owner used to, so the
  follower meets the same fork, and the assertions, cuts and limits are unchanged. It passed 10 of 10, and failed with the blame planted on
  another nation. The sound owner has a test of its own, `TestANationThatLostEntriesOfOneLogAddsNothingToTheOther`.
- **No check of the auditor changed.** It gained examples of missed cutoffs, which it counts as before, and reworded comments.
- **No other fault test's limit, timing, workload or seed changed.** The replicas' rig can now slow a disk, and by default doesn't.
- **The mirror's tests follow its new rule of forgetting by serial,** and are not fault tests. They are looser in one way: an hour's sums
  are no longer compared if a forgotten claim reached that hour or a later one. `TestAClaimBookedFarAheadKeepsNoForgottenOnesOnDisk` went with the old rule.

## Other machines' clocks, in `within_quota` and `no_overlap`

The [third large run](large-accord.md#the-third-run) failed by 7 ms between two machines' clocks. In a drill on several machines, the auditor now takes a
satellite's ending to have come up to 100 ms before its log says. A reviewer agreed that the auditor was almost certainly wrong, and that the change is
as strict as it can be: drills on one machine and the simulator are untouched, and the three new cases caught six mutations of it. The offset
itself is unproved. No test holds that such a drill sets the allowance, and the new cases are of `no_overlap` only.

## The flood of grants

The first draft of `TestAFloodOfGrantsLosesNoneOfThem` wanted 50,000 orders to be listed as executed. It failed on the mended code, because receipts take
up to an orbit to come down. We rewrote it to accept `on_board`, with a floor of 10,000. A reviewer agreed that the draft was wrong, but found
that weaker: it no longer showed that anything ran. It now does what the reviewer asked. The floor is 50,000 again, no order may expire, and each that was due
must be in its satellite's log as executed. All 66,431 were, in one run. The figures for the old code are from the weaker form.

Later it failed on starved cores with no order lost: 46,169 windows had come on two cores, and 50,725 to 56,546 on four. Grants were not lacking: one run had 400,919.
The count depends on how soon the first contacts come, and slow commits add up to three mission minutes of notice, at some 4,500 windows a minute. So if fewer than 50,000 have run, the test now judges five more minutes.
The flood, the floor and the ban on any loss are the same, and so is every run that passed before. It passed 4 of 4 on two cores.

A second reviewer checked that, on four cores of a busy machine. Before these fixes (`2f6f656`), 55,516, 59,293 and 59,489 windows had come. With them it was 54,248, 56,736, 57,524, 58,136 and 61,743.
So a slowing of a few percent can't be ruled out, but the ranges overlap, and the further notice is older than the fixes. The old floor was wrong: it is there so that the test judges enough orders,
and it failed runs that broke no promise, also from before the fixes. The new test is as strict about losses, and judges no fewer orders. It no longer fails if the first windows are only a few minutes later.
The first of those older counts is from a run that failed otherwise, while builds shared its cores: 293 orders had not run in their windows. We did not find out why. None of the five runs with the fixes lost an order.

## A review of `68be1b7`

Both tests are as strict as before, but one was too weak already.
- **The planted bug** is the same change on the same line. Its text had come to match a second line too. Seed 7 finds it, by `books_agree`.
- **`TestAPartnersSegmentMakesNobodyElseMissAWindow`** still fills the share, to within 8 bytes. It has 17,112 commands for 17,121, since its deed is larger now.
  But it passed with both of its fixes taken out, as it does at `d8f5e15`: a fast machine is held for only 1.5 to 1.8 s, and the segment came 2 s before the first window.
  It now comes 0.1 s before. Without the fixes that failed 5 times of 5, and with them it passed 20 of 20.
  A second reviewer found it stricter, with the same verdict on the orders. It failed 5 of 5 without the fixes, and passed 15 of 15 with them on three busy cores.

## A jump in a satellite's clock

`TestASatelliteRunsOnTimeThroughAJumpInItsClock` failed once on a starved machine. It ran the clock at 600 times real speed, and its hand-made segment gave no leeway beyond the least, 20 s. So the satellite had to wake
within 33 ms, or it rightly called the order `missed`. A real owner adds its notice to the leeway, which grows with the speed. With the process stopped for 150 ms at a time, the test failed 5 times of 5.

It is now in `satellite`, on a fake wall clock, with the same speed, jump and leeway. It wants the very second, where 20 s late used to pass, and the jump can no longer come after the run.
It fails if the jump is followed, if the sleep counts it wrongly, or if the satellite wakes 2 s late. The segment no longer goes over a socket, as it does in the other tests of `station`. [It has been reviewed](#a-review-of-poweroff-and-of-the-jump).

## Four that failed in CI now and then

- **`TestALenderCatchesUpBeforeItSaysNo`** gave up waiting for a loan. Its borrower is also the only witness, and has no node. A replica expects such a witness only for its first 6 s, and the test took 5.5.
  With 3 s added it failed too. Its replica now hears the witness throughout. It passes with those 3 s, and still fails if a no is said without catching up.
- **`TestALongQueueOfUnsignedDeedsIsPublished`** had published 18,932 of 41,611 deeds when its 30 s were over. It needs about 6 s of one processor, and ran beside the simulator, Spin and every other long computation.
  The test is unchanged. The node's long tests now run in the stage that has the machine to itself.
- **`TestNewSeeds`** wanted a deed that was applied by a fetch among its 300 seeds, and two of 18 runs of up to 500 had none. It now plays on, for up to 2,000 seeds, until it has seen all that it wants.
- **Seed 1197781445** failed the simulator's `grants_run`. A satellite had dropped an order because its mandate was revoked, and then restarted twice before its receipt came down, so the order ended `no_record`.
  The check wanted that order to run. It now passes over one that ends `no_record` if the satellite's own log shows that it was dropped for its mandate.

## A review of `powerOff`, and of the jump

It covers `e3b7e0d`, and the tests that `72cee65`, `1c0facc`, `deb5e64`, `2d16ca6`, `e864d71`, `85348de` and `89ceb3e` changed. We wrote none of them. All are as strict.
- **The two `TestANationAwayFor…` trials** keep their limits, timing and checks. Their nation used to come back with no count of the time, as the clock had another setting. Without `powerOff` it would now keep its count,
  which is the easier case. With it, the fault is as before. Both pass.
- **`TestReplicasThatRestartGoOnCountingFromTheSameTime`** only had its wait moved into a helper. The other commits only add tests, and a step to `TestShift`.
- **The jump's test is stricter.** The old one let a run be late by the leeway. The new one passed 30 of 30. It failed when the jump was followed, and never ended when the sleep left the jump out.
  It loads its order before the satellite sleeps, so it no longer shows that a new order wakes one. `TestABurstGoesUpAtTheBitRateWithItsTargetsHidden` fails without that waking.
  Nor does it change the speed under a sleeping satellite, which only trials do.

## A review of the four that failed in CI, and of `a3d84b6`, `6f62c49` and `36be0e0`

In each case the test or the check was wrong, and not the system. One excuse was too wide.
- **The lender's test** still fails if a no is said without catching up, 2 times of 2. **The long queue's** limits are the same, and CI still runs it.
- **`TestNewSeeds`** judges every seed that it plays, and never fewer than before. It would no longer notice if one of its cases merely became several times rarer.
- **`grants_run`** was wrong: that order was revoked, and the first of the two restarts lost the disk. But the excuse took the satellite's word, which no other check judges
  once the order ends `no_record`. It now also wants a vote against that nation's mandate, and the same satellite and window, since a restored nation uses serials again.
- **Room on the uplink (`6f62c49`).** We had the ledger refuse every fourth order that fitted. In 60 seeds the auditor blamed 83 refusals without the excuse, and the same 83 with it.
  It is wider than it need be: it holds for any reason, and for a partner's contact that a cut-off nation can't use.
- **A lost ledger's deeds (`a3d84b6`).** Only a deed that its restored giver does not list gets an earlier date. In those seeds it moved none of 5,631, of which 94 were by such givers.
- **The return from a checkpoint (`36be0e0`)** ticks only while a key is lacking, and compares what it did. Any other error still fails it.

## Two nations that each know only the other's new key

Seed 10302045 broke `partners_within_10s`. Each of two nations had heard of the other's grant and not of its own, so each refused the other's log for 13 s. A node also fetches certificates past the logs, every second,
and the simulator had no such path. It now has one, for when a log is refused for its key. No check has changed. We have not played that case with real processes.

## An order's date, against a slow answer

`TestClocksThatGoWrongInTurnMoveNoLedger` failed in CI before its first fault: an order was dated 91 s before the present, which is 1.5 s on the wall. `expectRightTime` read the clock only after the answer and a second request,
so a slow commit passed for a wrong date. In 40 runs on four cores, the worst such difference was 42 s, for an order that was dated 1 s after its sending. The date must now be within the same minute of the span from the sending to the answer.

A reviewer read this change and the simulator's new path for certificates, and accepted both. The failed run did not log how long its answer took, so that cause is inferred.

## Tests that the fixes of bugs 73, 104 and 152 changed

A reviewer who wrote none of them accepted each, after planting the fault that it is there to find.
- **`TestTimeThatGoesBackOnBoardRunsNothingTwice` and the story `a_clock_that_is_ahead`** need an early run, so stations now set the clock ahead after the boot. Their checks and output are the same.
  Both pass without the steering too, and both fail if a boot ignores the owner's word on earlier boots.
- **`TestAnOrderStartsInItsWindowThoughTheSatellitesClockIsALittleAhead`** keeps its case and adds five. It is stricter: it wants a run, and judges both ends by the true time. It fails without the steering.
- **`TestAFloodOfTombstonesFillsOnlyItsOwnLane`** has later windows, and the same flood and checks. It fails without the bound on a lane.
- **`TestAWindowIsNotMissedBehindSegmentsThatShareACommit`** begins a minute later. Its window is still a second away, and it fails if the clock is read once for all the segments.
- **`passInDoubt`** now passes on whether the nation is alone, which no older test that uses it sets. The fixes of bugs 13 and 151 changed no test.

## A review of the tests that bugs 145, 146 and 159 changed

It covers `da94264`, `7ae1a4c`, `ae7dd6d`, `d5e735e` and `1a2973b`. We wrote none of them. No limit, timing or seed is looser, and all are as strict.
- **Three tests of stations that only the leader has lost** now look at `Doubted`, which replaced `Provisional`. Two want every unreachable station in doubt, or none. Each still fails without its own rule:
  the doubt until the siblings answer, its time limit, and the ledger's holding back of a refusal.
- **The open tests of bugs 145 and 146** lost their marks, and both fail without the fixes. The second's lender now says that it lacks its witnesses, as a real one does.
  The old lender's plain no is kept in `TestAQueuedOrderHoldsUpNoOtherWhileLendersSayNo`, with the same limits, and that fails without the fix too.
- **`TestTheLeadNeverGoesRoundInACircle`** has six satellites in place of one, and every number of missing keys. It fails for an order that is not transitive.
- **`surveyWhile`** only had its interval made a parameter, and `ae7dd6d` only adds a test.

## A review of `e8741677`

`TestAPauseCutsAnOrderShortOnADeployedSatellite` now waits for the satellite's boot, and orders a window beyond the launch's leeway. We did not write that change.
The test was wrong: a launch rightly ignores a segment from before it, and skips its first windows (bug 152). Its pause, its limits and its check are the same, so it is as strict.
It still fails if the satellite ignores SIGCONT, and it passes on busy cores.

## A review of the tests that bugs 168 and 198 to 200 changed

We wrote none of those fixes. No limit, timing or seed changed.
- **`TestALyingRelayPassesOffNoOldHeartbeatAsFresh`** lost its mark, runs in parallel, and now also cuts the owner from the relay, as its comment always said. Without that cut the owner answers the challenge, and the view really is fresh.
  Its check is the same, and it fails without the fix. `TestNoAnswerToAChallengeHidesAnOrder` covers a liar that still reaches the owner. So it is as strict.
- **The feed's rig** only gained hooks, which older tests don't set. The fixes of bugs 198 and 200 changed no older test.

## The tests that the fix of bugs 153 and 195 changed

A reviewer who wrote none of `d774ef1e` accepted each.
- **`TestLendersCoverAnOrderWithTheRemaindersOfTheirFloors`** was wrong. Of 1,900 J the floor keeps 1,800, so four lenders had 400 J for an order of 1,000, and those amounts still fail with the fix.
  With 2,300 J each can spare the 300 that the test always meant, which is still less than a typical order. The order is the same, and the two added nations are away.
  It is stricter, since each lender must keep 2,000 J. It fails without the fix, and fails without the floor.
- **`TestATinyOrderIsNotRefusedWithALargeOneThatMeetsTheFloor`** keeps its cases and adds one among 14 nations, which fails if an ask doesn't name its smallest order.
- **`borrow` and the tests of `declined_test.go`** only lost an argument that `Weigh` no longer has, as the node did. No limit changed.

## A review of the test that bug 202 changed

`TestAHaltedNationCanSetATimeThatIsRight` now has its satellite two settings ahead in place of one, and goes on past the overruling. We did not write that change, and accept it.
Its first check, its waits and its limits are the same, and it is stricter: it ends at exactly the satellite's era, so the last missing setting is still covered.
It fails at the old check without the fix of bug 196. It fails at the new one with that fix alone, and also if every request begins an era.

## The test that bug 227 replaced

`TestAPendingDeedOfTheNationsOwnBarsItsHourOnlyUntilItIsPublished` wanted the refusal that is the bug. Its case is now the first of `TestPendingDeedsOfTheNationsOwnBarNoHour`, which wants a grant.
`TestAGapBelowAPendingDeedBarsItsHourOnlyUntilThatIsPublished` keeps both its checks, for a witness whose record does leave room for a thief.

A reviewer who wrote none of that accepts it. The old test was wrong: its witness had named only the nation's own first deed, so no thief can have given that hour away, and the refusal was untrue.
The replacements are as strict, and no limit changed. The test of the gap fails if a pending deed is simply struck, if the gap is ignored, and if publishing strikes nothing. The other fails without the fix.

## The set-up of the tests of a lying relay (bug 217)

A reviewer who did not write `9733b8d7` accepts it. The liars, the checks and the 10 s are the same, and both tests still fail without the fix, three times of three.
The honest relay now refuses where it was cut off, so it needs no new handshake. The replicas that were left out had no part in the lie.

The tests did still fail on starved cores. With the race detector and two cores, that began at two copies of six such tests at once, and at four copies a third of the runs failed.
That is partly the system: an honest relay that is 0.6 s late loses its turn, and the liar has another 5 s. It is recorded as [bug 230](bugs/bug-230-liars-take-turns.md).

The reviewer then changed the set-ups in three ways, and no check or limit:
- **The 10 s begin** once the honest relay is in touch with both ends. The logs of failed runs showed them beginning while it could not yet be reached, or did not yet hear the owner.
- **The replicas that are left out** now refuse calls. They took them in silence, which could cost the honest nation its turn.
- **`TestARelayThatBringsNoAnswersIsLeftForAnother`** now has the honest relay refuse until the liar has its turn, as the other two do. If the liar's handshake was slow, it never got one, and the test failed before its check.

Each still fails without its fix. With the race detector on two cores, each then passed 20 times of 20. At twice that load, `TestARelayThatBringsNoAnswersIsLeftForAnother` failed once in ten, and the others never.

A second reviewer, who did not write `dae0839b`, accepts all three changes. The liars, the checks and the limit are the same. Without the fix of bug 230, each test still fails without its own.
- **The 10 s** are promised from when a way exists, so the old start was wrong. The liar's 5 s run on during the added wait, which could let it use them up first, but a liar that keeps its turn still fails the test.
- **A replica that takes calls in silence** was an accident of the rig, and no part of the lie. It is a real fault, and was tried apart ([bug 217](bugs/bug-217-a-relay-that-keeps-its-turn.md)).
- **Holding the honest relay back** makes sure that the lie is told. Without that the test could fail with no fault in the system.

The fix of [bug 230](bugs/bug-230-liars-take-turns.md) changed none of these, and only took the mark off its own test. But they no longer need the liar's turn to end, so `TestALiarsTurnEnds` now holds that.
With the race detector and two copies at once on two cores, the three failed 14 times of 23 before that fix, and 4 of 27 after it.
Those four were `TestARelayThatBringsNoAnswersIsLeftForAnother`. It and `TestAPartnerIsHeardThroughAChainOfRelays`, which has no liar, still fail on cores that starved.
In the two such failures whose logs were read, a round trip of 80 ms took a second or more (bug 74). With one copy on two cores the first passed 16 times of 16, and the second 14. That one fails there without the fix too.

## The test that bug 241 replaced

`TestAnOrderForAPlaceIsNotRefusedByASearchThatLackedAStationInDoubt` wanted an order that lacks quota to wait for a station with no contact at all. That wait is the bug.
`TestAnOrderForAPlaceThatLacksQuotaIsNotRefusedByASearchThatLackedAStationThatCouldHelp` keeps its steps, its order's size and both its checks, for a station whose contact would widen a sighting by one second.
Without that second it wants a refusal at once. It fails if the widening is ignored.

A reviewer who did not write the change accepts it. The old test's station could not change the answer, so the wait was wrong. The new one is as strict, and also checks the reason.
It fails without the fix of bug 145 for places, without that of bug 241, and if every sighting that lacks quota is taken to be short anyway.

## Tests of the feed that starved each other

No test was replaced, and no limit, wait, workload or seed changed. Only the moment at which a test begins did (`feed/main_test.go`).
The package ran any six rigs at once, in one process, and some have twelve replicas. On two cores their handshakes made each other's heartbeats over a second late, and a feed rightly takes that for silence.
Now a rig waits until the processors have room for its lines. With two, the largest run alone. With 32, hardly any waits.

| on two cores: failures | before | after |
|---|---|---|
| six processes at once: `TestALenderStaysAbreastWhileItsDeedIsSlowToCommit` and `TestANewLeaderMayBorrowWhileItTakesInALendersFirstChunk` | 11 of 48 | 0 of 48 |
| beside them, the two tests of a detour among twelve replicas | 39 of 48 | 0 of 48 |
| two processes, with the race detector: `TestAPartnerIsHeardThroughAChainOfRelays` and six tests of lying relays | 23 of 70 | 0 of 140 |
| three such processes | 66 of 105 | 2 of 105 |

Other processes can still starve a rig, as in that last row. With the fix of bug 249 too, it had no failure in 105.
On two cores the package takes 104 s, where it took 51. `go test ./...` took about seven minutes there, before and after, and passed.
`TestALongQueueOfUnsignedDeedsIsPublished` needed nothing [more](#four-that-failed-in-ci-now-and-then). Most of its time goes to signatures, and it passed 8 times of 8 on half a core.

A reviewer who did not write the change accepts it. A rig waits before it or any of its test's limits begin, and a rig alone still has its whole load. What is lost is only the load of other tests, which no test asked for.
A deadlock would take a test that holds two rigs, or that calls `t.Parallel` while it holds one. A run that checked for the first found none, and none does the second.

## A clock for a test of elections

`TestAnElectionPutsNoLostStationInDoubtAgain` had no clock. A new leader now reads it to tell an election from an outage ([bug 244](bugs/bug-244-old-news-of-stations.md#review)), so the test has one, 2 s after the last batch. Its steps and its check are the same.
Someone who did not write the change has read it, and accepts it: 2 s is an election, which is what the test is about.

## The tests of a hung mirror (bug 246)

They were changed just after they were written, to order again if a healthy replica refuses. A tester checked that. They demand as much of the replica that hangs, and fail without either part of the fix.
They are looser about the others. That is right where a starved lender is silent for over 3 s, but it also hid [one wrong refusal](bugs/bug-246-a-mirror-whose-writes-hang.md), which is mended and has its own test.

## A placement can no longer be compared with `==` (bug 256)

`TestASightingThatIsShortAnywayGetsTheSameAnswerOnceTheStationsAreBack` now uses `reflect.DeepEqual`, since a placement holds a slice. A reviewer checked it:
the old line no longer compiles, and the new one compares every field that it did, and the parts too. Nothing else changed.

## A planted bug whose line moved (bug 259)

"a bystander's book drops a deed" is planted by replacing a line of `ledger/deeds.go`. The fix of [bug 259](bugs/bug-259-a-deed-that-rests-on-a-thiefs.md) made that `if` a `case`, so the plant is now written as one. Its condition and the check that must find it are the same.
A reviewer checked it. The plant drops the same deeds as before, and `books_agree` finds it, with seed 3.

## Two setups that became helpers (bug 248)

`TestAnOrderIsNotRefusedThoughEachReplicaHasLostAnotherLender` now starts through `startEachWithALenderLost`. A reviewer checked it: the steps are the same, and one satellite was the default.
It is stricter, since it lost its mark and now demands the grant. The same reviewer moved the setup of `TestALeaderRefusesNoOrderThatASiblingCouldBorrowFor` into a helper, line for line. A second reader agrees.

The wait in `TestAnOrderThatNobodyLendsForIsRefusedThoughEachReplicaHasLostAnotherLender` went from 45 s to 135 s while it was being written. The reviewer found that sound.
The order may wait 20 s for a lender in doubt and 20 s for a sibling, and again after an election, so 45 s was no promise. That test shows only that the wait ends.
`TestAnOrderIsLeftToASiblingWithOtherLendersButNotForEver` holds the 20 s to the second, and fails without that limit.
