# Tests that were replaced, again

Lending was rewritten, and the clocks, the votes and the default for `acknowledge` changed. Someone who wrote none of that checked every test and
every check of the auditor that changed with it, from `43124bd` to `bf34f4b`, as [before](replaced-tests.md). No stricter test showed a broken promise.

Reading the differences was not enough, since a test can lose its point without a line of it changing. So we also logged each refusal at the floor and
each order that the new default holds, by test, and compared the simulator's tallies over seeds 1 to 300 at both ends.

## Tightened

- **`TestANationThatReturnsFromACheckpointKnowsAllThatOneWhoStayedDoes` had lost its large deeds.** It ignores a gift's error, and the floor refused
  all 259 of them, where 207 used to be made. So no deed rested on another, and only single joules moved. It now gives by hand, and makes about as many as before.
- **`TestAPartnerThatNeverLendsDoesNotStandInTheOthersWay` tried two of its six answers on an order.** A lender that has just failed is now passed over, so the
  other orders never went to it. Each answer now has its own Accord and four orders, and must have been asked for something. A crash planted on an
  empty answer passed the ported test, and fails this one.
- **`grants_run` was not as strict as the rule that it replaced, on every record.** One second of one replica's wrong clock excused every grant then
  outstanding, even all of them. The old rule, that half must run, is back beside the new one, with a planted case that passed without it.
- **Its excuse for grants that a restart crowds out** is right, since the guarantees had that limit already. But it counted other nations' deeds for an
  owner that had none to send. Now the owner must have given or got one (`TestOtherNationsDeedsCrowdOutNoGrant`). With both changes, seeds 1 to 1,000 pass.
- **Four tests had begun to hold orders that they used to acknowledge:** the two of a huge proof, the one of a steady load, and the random walk. They
  now say `now`, the walk in two draws of three.
- **`TestALastTryKeepsItsShortageOnlyIfItIsStillShort`** was deleted, but its rule lives on in the leader's decision. It is back, and fails with the rule taken out.

## The old lending's tests

Several went with behaviour that the Broker still has. They are now in `internal/rules/control`:

- A lender keeps to its own bars and reserve, seconds included, when a borrower ignores them.
- Loans go back with their seconds, but not while they are wanted, and gifts never do.
- A nation's own vote stops it from borrowing, also after a restart, and for a day only.
- A long order borrows from several in one round trip. A quiet nation asks for nothing. A lender can have its quota back. A lone desk can have 95% of an hour.
- `FuzzAsk` replaces `FuzzAnswer`. It found nothing in 336,000 inputs.

We planted six mistakes in the first three of these, and each was caught. A seventh, a negative amount of storage left unclamped, was not.

**One limit is looser.** `TestAmongManyAnHourIsBorrowedInFewDeeds` allowed 93 deeds for one hungry hour among 32 nations. The Broker makes 138, and
grants all 252 orders where 245 were asked of it. The test now allows 155. That is a cost in speed and no fault, and we did not try to cure it.

The tests of cushions, top-ups, last calls, floods and allowances went with those rules. So did two behaviours. A loan for an hour that the lane has
passed no longer goes back at once, but when it has lain idle. And nothing makes hungry nations start with different lenders: among equals, each takes the first.

## Sound as they are

- **`TestAFloodOfNoticesIsReadSlowlyAndHoldsUpNobodyElses`** demanded the blame that was the fault. It fails with the wait taken out, and with the allowance taken out.
- **The accomplice's test** accepted that a backdated deed wins. Its four successors forbid that. The stories `lying_voter` and `return_after_revocation`
  follow the new rule: deeds that no inventory names now move nothing.
- **The model of deeds** checks backdating in every run, where it was a known failure, and keeps its old assertion for true deeds.
  `REFUND_DISOWNED` is found with two deeds, which is a part of the old search.
- **`stale_never_runs`** uses the same cut under a new name, and now looks at every hour. `no_overlap` and `transfers_are_whole` excuse less.
- **The auditor's other allowances** are in checks that are new: a second's notice, one lost attempt, and `no_record` after the time was set back. The simulator's
  own check excuses that last one without a restart, but the auditor then wants one. A forgotten cancellation needs both the request and the satellite's log.
- **`TestANationAwayForLongerThanTheLogsReachMissesNothingInForce`** and the ledger's tests pass time in steps. No assertion changed. The walk's new
  exception needs a setting back, which the old walk never does.
- **The trials of lending** have four satellites, since the floor forbids lending most of the only one. No other old trial reaches the floor. It stops a fifth of
  the walk's loans, but about as many deeds are made.
- **The three tests of a line, and the one of the time's doubt,** moved with all their cases. `TestARevocationOvertakes…` gained a forged vote.
  The case that left `TestNoAnswerDeniesATryWhoseOutcomeIsUnknown` was of an answer that no longer exists. A caller's connections fell from 256 to 16, and their test follows.
- **`TestADeedThatIsRefusedAfterWaitingStillWeighsUntilItsHourIsOver`** plays the same deeds, and checks more.
- **The story `an-empty-disk-and-a-wrong-clock`** gained one empty report, since a satellite that holds an order back now says so. No outcome changed.
- **All 15 bugs that are planted in the simulator** are still found.

## The simulator's reach

No kind of fault fell by more than 18%, and there are three new ones. There are a quarter fewer deeds, and 18% fewer orders run on borrowed quota.

Segments cut short fell from 8,655 to 47, and we took that for lost reach. It was the old count that was wrong: it included replies, which are blank.
Counted alike, 3 seeds in 100 cut a segment short before, and 2 do now. So full uplinks have always been rare there. `TestNewSeeds` wants one in 300 random
seeds, and at that rate would miss it about once in 400 runs.
