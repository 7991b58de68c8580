# A deed counts once its witnesses have countersigned it

The fix for bugs [44](bugs/bug-44-a-transfer-that-meets-a-revocation.md), [45](bugs/bug-45-a-third-nations-fork.md), [48](bugs/bug-48-backdated-deeds.md), [49](bugs/bug-49-a-lender-that-lends-twice.md) and [105](bugs/bug-105-a-gift-after-a-fallen-loan.md).
It was modelled (`spec/countersign.pml`, `spec/witnesses.pml`) and reviewed before it was built.

## The problem
A deed used to count on its giver's word, and a revocation later decided which deeds were good. So a liar could sign two (49), a thief could sign
an old number again (48), and a deed could fall after it was debited (44) or spent (105). A deed was had only from its giver's log (45).

## The rules
1. **A giver's *witnesses* are the next six nations in the charter's order, going round, or all the others if there are fewer.** A *quorum* is more than half of them.
   Neither ever changes. A revoked nation is still a witness, and so is the receiver.
2. **A deed counts, in every book and on board, only with its giver's signature and a quorum's countersignatures. It then counts for good.** No ruling bears on it.
3. **The giver debits first, and is never refunded.** Its leader then sends the witnesses a *plea*, and publishes the deed once a quorum has answered. Until then the deed is *pending*.
4. **A witness looks at no book.** It commits a record of the deed, and only then signs it, with its charter key or the one that has replaced that. A deed that is in its record is signed again whenever it is asked for. A new one needs all of these:
   - The plea is signed with a key of the giver's present mandate on that satellite, which is live, and is no earlier than the deed's own.
   - The witness has not voted in the last day to revoke that mandate (`Opposes`).
   - It has recorded no *rival*: another deed of that giver, satellite and hour whose span of numbers, `(after, number]`, overlaps this one's. Mandates play no part in that.
     So each deed has one successor, and each number one deed.
   - Its record has fewer than `MaxDeeds` of that giver, mandate, satellite and hour, and has grown by less than 48 MiB for that giver today.
   - The hour is at most a day past the horizon, and not one whose record it has forgotten.
5. **A halted or restored ledger signs nothing,** and nor does one that lacks the time. Only the giver's own replicas may bring a plea.
6. **A refusal is never final.** The giver asks again. A deed that a revocation or a change of key caught pending is pleaded for with the next mandate's key, and arrives then.
7. **A countersigned deed is good from anyone.** A nation whose deed waits for another fetches that from the waiting deed's giver, which has it if it is honest.
8. **A nation refuses a deed whose `funded_by` names one of its own that it has not published,** whether pending or not yet written. No honest partner can have that. Otherwise a liar could give a pending deed's quota
   back, and the nation would grant on what it can't prove on board.
9. **A receiver says that it has a deed only once that has credited it.**
10. **A nation makes no loans that it can't expect to get countersigned.** An administrator's gift is taken as ever, and waits in transit.

Two quorums share a witness, and an honest one signs no rival. So a giver's countersigned deeds for a satellite and hour are one chain, which is the same for everyone. Each book then
comes to the same verdict on each, since that depends only on the chain and the credits that it names. A deed that is countersigned but unfunded is refused by all, and stops only its own giver's chain there.

| nations | 2 | 3 | 4 | 5 | 6 | 7 to 32 |
|---|---|---|---|---|---|---|
| quorum, of witnesses | 1 of 1 | 2 of 2 | 2 of 3 | 3 of 4 | 3 of 5 | 4 of 6 |
| witnesses that may be away | 0 | 0 | 1 | 1 | 2 | 2 |
| witnesses that may lie or forget, besides a lying giver | | 1 | 0 | 1 | 0 | 1 |

## What the model shows
It has one second, up to three deeds, two to five nations, any cut, votes that lapse, a revocation and a reinstatement. From every state it also ends the faults, silences the liar and compares the honest books.
`SMALLER` is the other design: a revocation names the deeds that it honours by their contents, and the rest go back once their receivers let go.

| | countersigning | the smaller fixes |
|---|---|---|
| No two honest nations hold one second, so none goes back while a receiver could grant on it (`holders`) | holds | only if nobody lies. A lender breaks it, and so does a thief, or a receiver that passes a loan on and then lets go |
| Transfers are whole, and honest books agree in the end (`whole`, `agreed`) | holds; with a silent nation, among four or more | only if nobody lies, and only if letting go waits for everyone downstream |
| A thief with an accomplice backdates nothing (`backdated`) | holds | by construction for those who know of the ruling; others take the thief's deed |
| A nation loses nothing but by its own deed, and the satellite agrees (`kept`, `runs`) | holds | no: loans fall, which is the cause of bug 105 |
| A cut-off nation grants all that it holds, with no word from anyone | by construction: a grant reads only its own book | the same |

Eleven planted mistakes are each found. `BY_PLACE` was our first idea, one signature for each place in the chain: a liar then gets one number onto two deeds, and the wrong one blocks an honest nation's.
`NO_FETCH` shows that countersigning alone doesn't end bug 45. `RESTS_ON_PENDING` and `RESTS_ON_UNWRITTEN` are rule 8.

The tests' short searches take a second or two each. Among four nations, with two deeds and the rulings, it holds with a lying lender (1.9 million states) and with a thief and its accomplice (5.4 million).
Three more searches were run by hand, before the review widened the forger, and held: `LIAR=0 NO_RULINGS DEEDS=3` (2.6 million), `LIAR=1 NO_RULINGS DEEDS=3` (9.7) and `LIAR=1 THIEF OLD_VOTES HEARD` (5.9). Five nations were tried only without rulings.

It leaves out energy and storage, limits and forgetting by the hour, more than four witnesses, nations that are not witnesses, the order of publishing, `Heard`, and rule 10. Crashes are left to `deeds.pml`.
`witnesses.pml` has the real quorum of four in six, and a liar that overspends its energy, with any spans and two mandates. One lying witness does no harm, and two do.

## What it costs
One `crisis` (seed 1), with all 321 processes on four cores, kept every promise and missed none of its 6,180 cutoffs. It filled 81.2% overall, 61.0% on the hot satellites and 63.5% for the worst nation,
as [before](bugs/bug-21-refusals-that-saved-messages.md). Of its borrowed grants 92% were answered within a round trip, and the slowest 1% waited 290 ms. But on so few cores those on a nation's own quota
waited 198 ms too, and no run without countersigning was made there. The rest is argued, and not measured.
- **Loans in a split.** A giver must reach a quorum directly. Among seven, a side of five lends, and in a split of four and three neither side does. An order that needs a loan is then refused or queued, as if no lender could be reached.
- **Among three nations, one that is away, halted or unwilling stops all transfers.** No design that treats B and C alike avoids that and ends bug 49. B can't tell "A gives me this second, and C is silent" from "A gives it to both of us, and C is cut off from me".
  If B takes the first, then so does C, and both grant on it.
- **A hop.** Each loan takes one more round trip, to the fourth nearest witness, and a commit there. A lender has one plea under way to each witness, so under load it can be two. Each batch of deeds costs six nations a commit.
- **Bytes.** A deed grows by 263, from about 100, in the log, on disk and on the uplink, however large the Accord. A share of an 8-minute contact holds some 750 plain deeds among seven nations, and 165 among 32,
  where it held 600. More grants will get a later window or `no_pass` there.
- **Processors.** Every reader checks five signatures for each deed, not one, outside `Apply`. A returning nation takes that much longer over its backlog of deeds.
- **Rooms.** A partner's deeds fill its room on the disk about twice as fast, and a fifth fewer fit in memory. A witness also keeps some 100 bytes for each.
- **Formats.** Deeds, votes, the ledger's store and the satellite's disk all change.

## Where it ends
- **A pending deed of a nation that is never reinstated stays in transit.** It shows so. That nation's quota is frozen anyway.
- **A giver that splits its witnesses between rivals strands its own quota** for that satellite and hour. Nothing is lent twice. An old copy that was wrongly vouched for can do the same, and a thief can do it to the nation.
  It can even just after the revocation, if the target's own vote made the majority and the other witnesses have not heard (`SELF_VOTE`). The next key's deeds for those hours, four days at most, then stay pending,
  and the nation lends nothing on that satellite. So the runbook must say: **revoke with a majority of the other nations.**
- **A witness that was wrongly vouched for counts as a liar** (`FORGETS`), and so does the thief of its key, until the other witnesses know that it is [replaced](bugs/bug-59-a-stolen-charter-key.md). It does harm only together with a lying giver, and among seven only with a second such witness.
- **A voter signs again after a day** (`OLD_VOTES`), or a few mistaken votes would stop a nation's giving for a month. If votes are further apart than that, the revocation stops deeds only once three of the six witnesses have its certificate, or four if one lies (`HEARD`).
  So it is too among more than seven nations, where the voters may not be the witnesses; when the majority needs both the target's own vote and a liar's (`SELF_VOTE`); and after a change of key without a revocation. A deed that slips through counts for everyone.
- **What a thief got countersigned before the revocation counts** (`EARLY`), and the nation's own ledger doesn't have it. The thief needs a replica's key as well.
  A reinstated nation keeps off those hours, by [its witnesses' testimony](bugs/bug-48-backdated-deeds.md#deeds-from-before-the-votes).
- **A liar's deed on which nothing honest rests** is known only to those whom it was shown, and one that rule 8 refused may count in the other books alone. Either way only the liar's quota is in doubt.
- **A reinstatement can't disown a pending deed.** It arrives, if its hour has not passed.
- **A ledger that is halted for good never witnesses again.** Among three nations that ends all transfers, and among seven it uses up one of the two that may be away.
- **A lender can still run an order of its own on energy that it has lent,** and that part of the deed then doesn't move on board. It could harm a nation that had none of it, until [bug 111](bugs/bug-111-a-gift-after-a-false-loan.md) was fixed.
- **A deed that is still pending after its hour is of use to nobody** ([bug 129](bugs/bug-129-deeds-that-nobody-signs.md)).
- **Only the oldest 1,024 stalled deeds are pleaded for.** If witnesses refuse so many for good, later stalled ones wait behind them. This is read from the code, and has no test.

## Not chosen
- *Witnesses judge a deed by their own books.* They would wait for third nations' logs, which is bug 45 again.
- *Countersignatures in the witnesses' logs.* Every nation would commit each deed seven times.
- *All other nations as witnesses.* Among 32 a deed would take 1,100 bytes.
- *A refund for a deed without a quorum* (`REFUND`). Its place in the chain is taken in some witnesses' records, so the giver's next deed there would be a rival. And whoever gets the giver's key can complete it.
- *Dropping revoked nations from the witnesses.* Nations that differ on the rulings would have quorums that don't meet.
- *Every giver repeats the deeds that its own rest on.* It needs no call, but multiplies every log for a case that only a liar causes.

## Where it is
| | |
|---|---|
| `escrow/witness.go`, `page.go` | checking countersignatures; one chain for each giver and slot, whatever the rulings |
| `ledger/witness.go` | the record, with one key for each deed. It is forgotten with the deeds, and nothing is signed for an hour before that |
| `ledger/pending.go` | pending and stalled deeds, and the order of publishing |
| `ledger/deeds.go`, `fetch.go`, `arrivals.go` | rules 7 to 9 |
| `node/plead.go`, `witness.go`, `fetch.go` | the calls. Each partner may bring 4,096 deeds a second, and repeats and refusals cost no commit |

Building it changed these parts of the plan:
- Each witness is asked by a goroutine of its own, so a silent one delays no other. A call gets up to 8 s, and fewer deeds, if the link seems slow or thin.
- A nation serves only its own deeds and what they rest on, so a liar's other deeds can't fill an answer. A giver whose room is used up is not fetched from.
- Only the arrivals for the book's hours are in memory. The rest are on disk, and are repeated in turns, for partners that skip to a checkpoint.
- A witness's own votes now decide what it commits, so their list is worked out afresh from what is saved, and a vote that is dated in the future counts for nothing.

## Review
A second reader attacked the model and the plan, against `escrow`, `ledger`, `onboard` and the lending in `node`. **The verdict is to build it.** The rules stand. The plan got these mends.

| what was wrong | mend |
|---|---|
| The model's liar could name only deeds that were written. A real one can name its victim's *next* number. Its deed then waits in the book, and the victim's own pending deed wakes it. | Rule 8 demands a published deed, and not just one that isn't pending. `RESTS_ON_UNWRITTEN` shows the fault. |
| Deeds were to be published in any order. But a borrower waits until `LastDeed` reaches its loan's number, and would refuse an order for good while that loan was still on its way. | They stay in order, and only a stalled one is passed. One refused deed holds up the rest for 5 s, once. This is also less to change. |
| `LastDeed` was to be the highest number seen. One deed of a thief's would then stop every borrower from waiting for that nation, for good. | `follow` stays, and only stops refusing. |
| A liar could make each witness commit 4,096 times a second, even after its revocation, and rewrite 12 MB of records with one plea. | A charge for each plea, no commit without news, and one key for each deed. |
| A liar's deed that waits for ever made the leader ask every partner, and check and commit a refused deed again each second. | Only its giver is asked, within a budget. |
| The model had no energy, no quorum of four in six, and no target among the voters. | `witnesses.pml` and `SELF_VOTE`. The last adds two cases to "Where it ends". |

These were argued from the code, and not modelled.
- **A liar can't overspend by another field.** Nothing moves between slots, the record ignores mandates, and only a credit's own receiver lowers its `unspent`. So a verdict depends on one chain and the credits that it names.
- **A satellite needs no pending deed.** A proof has only credits and what they rest on, and by rule 8 none of that is pending.
- **A nation that is cut off keeps its share.** Only what it lent or gave back before `vigil` gave up on a quorum is left pending: the first 3 s of a cut, or 6 s after a replica starts. Where witnesses are heard but refuse, it is 5 s of loans on each satellite.
- **Among seven, with one cut off and one revoked and hostile, the other five still lend,** but each needs all four of the others. An election in any of them then delays every loan.

### The rules as built
A further reader attacked `escrow`, `ledger`, `onboard` and `lending`, and found no way to get two rivals countersigned, to make a satellite take a deed without a quorum, or to make replicas diverge. These broke:

| what was wrong | mend, and its test |
|---|---|
| A deed that was written during a leap of the time, and stalled, stopped its satellite's loans after the time was set back, until its hour came. | Only an hour within the horizon stalls. `TestADeedFromALeapThatWasUndoneStopsNoLending` |
| Rule 8 was skipped for a deed that came during a leap, and was in the book once that was undone. | It holds for past hours too. `TestALeapLetsInNoDeedThatRestsOnTheReceiversUnpublishedOne` |
| A deed that credited only once a leap was undone stayed in transit for good. | `TestADeedThatCreditsOnceALeapIsUndoneIsShownAsArrived` |
| A liar could answer fetches with an accomplice's deeds, which no room bounded. | They stop at one room for each nation, which one liar alone should not reach. `TestFetchedDeedsFillOnlySoMuchMemory` |
| A new key brought a room for reading a giver's log, but not for fetching. | `TestANewKeysRoomServesForFetchingToo` |
| Ten checks could be deleted without failing the tests of `ledger` and `escrow`, among them that the plea's mandate is live. | Each now has one, such as `TestAWitnessSignsOnlyOnAPleaUnderTheLiveMandate`. |

The changed tests of those packages were compared with the old ones. They follow from the new rules, and all but two were as strict. The top-up test wants an exact balance again.
`TestARevokedKeyCannotGiveTheFarFutureAway` now shows only that a deed needs countersignatures; that a revoked key gets none is in the last test above.

## Tests that changed
Apart from calls, names and marks. Wherever a test forged a deed to try a book, a satellite or a limit, it now forges the countersignatures too, so that the deed gets as far as before.
The ledger's world pleads with its other ledgers, and pleads again before each `hear`.

| test | change, and why |
|---|---|
| `TestNoRulingGivesANationQuota` | Now `TestNoRulingMovesQuota`, which is stricter. `TestHoldingsAgreeWithAnArray` has no fallen seconds. |
| `TestARevokedKeyCannotGiveTheFarFutureAway` | The deed is refused for every hour, where it was honoured for 72. |
| `TestOneVoterCannotSetTheLastHour`, `TestLapsedVotesVoidNoHonestDeeds`, `TestOneVoterCannotRaiseTheCutOfAMajority`, `TestAReplacedKeyLowersNoCut` | There is no cut or last hour. Now `TestOneVotersDateSpoilsNoCertificate`, `TestLapsedVotesChangeNoRuling`, `TestOneVoterCannotMakeALateDeedCount` and `TestAReplacedKeyTakesNoDeedBack`, which passes. |
| `TestRulingsAreFewAndAgreeWhateverVotersSign`, `TestRulingsAgreeHoweverFarApartTheirVotesAre`, `TestReissuedCertificatesCostALedgerLittle`, `TestOneVoterCannotMakeEndlessRulings` | Votes differ by date, not by cut. The first allows one ruling, not six. The second draws up to five votes, not seven, since a certificate has at most one for each nation. |
| `TestAGrantLiftsOnlyTheRevocationsThatItsVotersKnewOf`, `TestAReinstatementRevivesNoOtherKeyOfItsMandate` | They asked whether a deed fell. The first wants it to stand, and the second that the mandate is not live, which is what witnesses go by. |
| The five on fallen loans in `ledger/deeds_test.go` | The votes come after the loans, which would otherwise never arrive. A loan that was lent on stays with its last receiver, and in the top-up test nation 0 keeps the 1 MB that it was lent. |
| `lateDeed`, for both tests of bug 44 | The reinstated nation gets its new key, without which it can't plead. |
| `TestAGiftIsGoodThoughItsGiverSpentALoanThatFell` | Now `TestAGiftIsGoodThoughItsGiverBorrowedFromANationThatIsRevoked`, in both orders. |
| `TestALoanThatARevocationFelledStaysFallenWithoutTheSatellitesDisk` | Now `TestALoanAfterTheVotesCreditsNobodyThoughTheSatelliteHasLostItsDisk`. The order on the loan is refused, where it was granted and never ran. |
| `TestAnAccompliceWithABackdatedDeedCausesNoWrongAnswer` | The nation's order runs, and not the accomplice's. The thief pleads. |
| `TestPassingOnADoubleDealersDeedProvesNothingAgainstThePasser` | The honest deed credits its receiver, with no incident. |
| `TestANationThatReturnsFromACheckpointKnowsAllThatOneWhoStayedDoes` | A deed is in transit exactly if its receiver lacks it; skipped ones used to count as arrived. `LastDeed` must reach every deed in the book, but not skipped ones, since no vote names it now. |
| `TestAPartnerThatSkipsToACheckpointMissesNothingInForce` | With the 30-day horizon the deed is past the retention, and is not asked about. |
| `ledger/proof_test.go`, `TestAGiftWithAHugeProofDoesNotBlockTheLane` | Chains of 32, 42, 43 and 47 deeds, for 75, 99, 100 and 110, which take the same bytes. |
| `TestWaitingDeedsFillOnlyTheirGiversRoomAndOnlyUntilTheirHoursPass`, `TestWaitingDeedsDoNotFillAReplicasMemory` | The missing credits are another nation's, or rule 8 would refuse the deeds. They take twice the bytes, so there are half as many in a slot. The `siege` publishes its gifts, for the same rule. |
| The stories `fallen_quota` (now `a_deed_outlives_a_revocation`), `lying_voter`, `lying_returning_officer`, `return_after_revocation`, `stolen_key`, `revocation-and-return` | A countersigned deed stands, any other credits nobody, and there are no cuts. |
| `deeds.pml` | It has no cuts, and so no `REFUND_DISOWNED` or `BACKDATED`; `countersign.pml` has those. Quota in transit is never lost, with a revocation too. |
| `node/watchdog_test.go`, `TestALongQueueOfUnsignedDeedsIsPublished` | They have a stub witness, and make gifts, since a nation that hears nobody makes no loans. The room takes 41,611 of the 45,000. |
| `TestATransferIsWholeAndOnceWhoeverDies`, `TestAPartnerThatNeverLendsDoesNotStandInTheOthersWay`, `TestAPartnerThatWithholdsItsLogStopsNoTransferBetweenOthers`, `TestANationAwayForLongerThanTheLogsReachMissesNothingInForce` | Four nations, since one takes no part. The withholder really pleads. The last wants the open vote to be seen, as two votes no longer carry. Three are in `TestAmongThreeNationsOneThatIsAwayStopsTransfersButCostsNoQuota`. |
| `TestPartnersLendAndPassOnNews` | With one link down among three, the gift is pending until that heals. The relayed gift is in `TestAmongFourNationsATransferNeedsNoLinkBetweenItsEnds`. |
| `TestADeedThatIsRepeatedOrComesEarlyCountsOnce`, `TestABorrowerCannotBuryTheVotesToRevokeIt` | The impostor countersigns. |
| `TestARevokedNationDoesNotComeBackUnasked` | The late deed is pending, in no partner's list, and arrives after the reinstatement. |
| `TestAPartnersSegmentMakesNobodyElseMissAWindow` | Its segment still fills the share. It measures its deed, for which it had allowed a fixed 300 bytes. |

### In the lab
| test | change, and why |
|---|---|
| The simulator | It pleads and fetches, so every seed gives another run. Books are compared with no excuse, but without a nation's own pending deeds, and those that a restored giver showed only to some. A deed may be pending only if its giver is revoked or lacks willing, sound witnesses. One that gets its quorum under 10 s before holdings are read need not be in them. A restored nation's own view of what is in transit is not judged. It no longer excuses an order whose lender has votes against it, and that showed safe mode still waiting for lenders (`TestSafeModeEndsForABorrowerThoughItsLenderIsInDoubt`). `one_chain` and its planted bug are new. |
| `TestPlantedBugsAreFound` | "Credit twice" is planted in the book, since a second deed under another mandate no longer fits the chain. The two on an old boot follow their lines, which had changed. |
| `TestNewSeeds` | It wanted deeds that are fallen and void, and orders refused as `not_holder`. It now wants deeds that are stalled, pending, countersigned under a later mandate, and fetched. |
| `TestAllBooksAgreeAndAddUpAfterARevocation` | The same 60 seeds must pass every check. It is behind `BOREAL_LONG`, since it no longer stops at the first. |
| `TestAnOverdueDeedIsExcusedOnlyIfItMayRestOnAFork`, and the two of `audit` on a later mandate's deed | Renamed. The same cases are all blamed. |
| `TestTheInnocentGoFree`, `TestEachPlantedViolationIsCaught` | The two cases of "most grants fall" were innocent, and are violations. "A deed beyond the cut", which was made before the votes, is innocent, and the violation is one made after the revocation. |
| `TestWhatAKnownIssueExcusesIsStillReported` | It uses the one excuse that is left, of bug 71. |
| `bench/promises` | Holdings must be exactly what the deeds come to, and no revocation excuses an expiry or a debt. A deed may stay pending only if too many witnesses have gone back in time or voted against its giver. So it is in `crisis`, where three votes of seven, which revoke nobody, strand 36 deeds of nation 6. `revoke` also lists deeds before the reinstatement. The plant on a fallen loan's return has a plain loan, and two are new. |

### A second reader, on what the lab excuses
All four excuses follow from the rules, and stand. Each was wider than its cause, and is narrowed.

| excuse | verdict |
|---|---|
| The simulator compares books without a nation's own pending deeds | Needed, since nobody else has them. The whole book must still add up. But the reason for a deed to stay pending was the word of the ledgers on trial. A witness now counts as unwilling only if the run cast its vote too, and a restored one as away only if it is halted or marked. Only the giver may have the deed. |
| And without a restored giver's deeds that only some saw | Needed in about one seed of a thousand. It now covers only deeds that were published after the backup. |
| A deed that got its quorum under 10 s before the reading may be absent | That is the promise's own 10 s, and `books_agree` still looks again. But it also excused a giver that was merely slow to plead. It now needs a vote to reinstate that giver. |
| `whole_transfers` lets deeds stay pending where votes leave no quorum | It took any call to vote, even a refused one, and for ever. The vote must now have been taken, in the last day. |

**The target of such votes went on making loans that it couldn't deliver.** That was [bug 112](bugs/bug-112-loans-that-nobody-will-sign.md), and rule 10 now goes by the votes too.

Two seeds failed because a check was wrong:
- **5307** (at 3ee309f), `enough_happened`. An owner's clock was 1,468 s ahead at the last contact, so the satellite missed an order that it had on board, as [bug 12](bugs/bug-12-late-runs.md) wants. It was the run's only grant that counted.
  A grant that is `missed` now doesn't count if most of its owner's clocks had been wrong, and no quiet contact came between that fault's end and its window (`TestAnOwnersWrongClockExcusesAMissOnlyUntilALaterContact`).
- **9100210**, `transfers_are_whole`. A restored nation had lost a deed, which its receiver got from a third nation 75 s after the holdings were read. The lists are read last, so the auditor wanted it in those holdings.
  Such a deed is now marked as late, if it was published after the backup and the receiver's book did lack it at the reading.
