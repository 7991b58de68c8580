# A deed counts once its witnesses have countersigned it

A design and a plan for bugs 44, 45, 48, 49 and 105. **It is modelled (`spec/countersign.pml`, `spec/witnesses.pml`) and reviewed, and not yet built.**

## The problem
A deed counts today on its giver's word, and a revocation later decides which deeds were good. So a liar can sign two (49), a thief can sign
an old number again (48), and a deed can fall after it was debited (44) or spent (105). A deed is had only from its giver's log (45).

## The rules
1. **A giver's *witnesses* are the next six nations in the charter's order, going round, or all the others if there are fewer.** A *quorum* is more than half of them.
   Neither ever changes. A revoked nation is still a witness, and so is the receiver.
2. **A deed counts, in every book and on board, only with its giver's signature and a quorum's countersignatures. It then counts for good.** No ruling bears on it.
3. **The giver debits first, as now, and is never refunded.** Its leader then sends the witnesses a *plea*, and publishes the deed once a quorum has answered. Until then the deed is *pending*.
4. **A witness looks at no book.** It commits a record of the deed, and only then signs it, with its charter key. A deed that is in its record is signed again whenever it is asked for. A new one needs all of these:
   - The plea is signed with a key of the giver's present mandate on that satellite, which is live, and is no earlier than the deed's own.
   - The witness has not voted in the last day to revoke that mandate (`Opposes`).
   - It has recorded no *rival*: another deed of that giver, satellite and hour whose span of numbers, `(after, number]`, overlaps this one's. Mandates play no part in that.
     So each deed has one successor, and each number one deed.
   - Its record has fewer than `MaxDeeds` of that giver, mandate, satellite and hour.
   - The hour is from a day ago to a day past the horizon, and not one whose record it has forgotten.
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
None of this is measured.
- **Loans in a split.** A giver must reach a quorum directly. Among seven, a side of five lends, and in a split of four and three neither side does. An order that needs a loan is then refused or queued, as if no lender could be reached.
- **Among three nations, one that is away, halted or unwilling stops all transfers.** No design that treats B and C alike avoids that and ends bug 49. B can't tell "A gives me this second, and C is silent" from "A gives it to both of us, and C is cut off from me".
  If B takes the first, then so does C, and both grant on it.
- **A hop.** Each loan takes one more round trip, to the fourth nearest witness, and a commit there. A lender has one plea under way at a time, so under load it can be two. Each batch of deeds costs six nations a commit.
- **Bytes.** A deed grows by 263, from about 100, in the log, on disk and on the uplink, however large the Accord. A share of an 8-minute contact holds some 750 plain deeds among seven nations, and 165 among 32,
  where it held 600. More grants will get a later window or `no_pass` there.
- **Processors.** Every reader checks five signatures for each deed, not one, outside `Apply`. A returning nation takes that much longer over its backlog of deeds.
- **Formats.** Deeds, votes, the ledger's store and the satellite's disk all change.

## Where it ends
- **A pending deed of a nation that is never reinstated stays in transit.** It shows so. That nation's quota is frozen anyway.
- **A giver that splits its witnesses between rivals strands its own quota** for that satellite and hour. Nothing is lent twice. An old copy that was wrongly vouched for can do the same, and a thief can do it to the nation.
  It can even just after the revocation, if the target's own vote made the majority and the other witnesses have not heard (`SELF_VOTE`). The next key's deeds for those hours, four days at most, then stay pending,
  and the nation lends nothing on that satellite. So the runbook must say: **revoke with a majority of the other nations.**
- **A witness that was wrongly vouched for counts as a liar** (`FORGETS`). It does harm only together with a lying giver, and among seven only with a second such witness.
- **A voter signs again after a day** (`OLD_VOTES`), or a few mistaken votes would stop a nation's giving for a month. If votes are further apart than that, the revocation stops deeds only once three of the six witnesses have its certificate, or four if one lies (`HEARD`).
  So it is too among more than seven nations, where the voters may not be the witnesses; when the majority needs both the target's own vote and a liar's (`SELF_VOTE`); and after a change of key without a revocation. A deed that slips through counts for everyone.
- **What a thief got countersigned before the revocation counts** (`EARLY`), and the nation's own ledger doesn't know of it, so it may grant on the same second. That is so today too. The thief now needs a replica's key as well,
  with which it is a member of the nation's Raft group. A cure would have a reinstated nation read five witnesses' records before it grants.
- **A liar's deed on which nothing honest rests** is known only to those whom it was shown, and one that rule 8 refused may count in the other books alone. Either way only the liar's quota is in doubt.
- **A reinstatement can't disown a pending deed.** It arrives, if its hour has not passed.
- **A ledger that is halted for good never witnesses again.** Among three nations that ends all transfers, and among seven it uses up one of the two that may be away.
- **A lender can still run an order of its own on energy that it has lent,** and the satellite then refuses the deed. That takes no second honest nation, and is unchanged.

## Not chosen
- *Witnesses judge a deed by their own books.* They would wait for third nations' logs, which is bug 45 again.
- *Countersignatures in the witnesses' logs.* Every nation would commit each deed seven times.
- *All other nations as witnesses.* Among 32 a deed would take 1,100 bytes.
- *A refund for a deed without a quorum* (`REFUND`). Its place in the chain is taken in some witnesses' records, so the giver's next deed there would be a rival. And whoever gets the giver's key can complete it.
- *Dropping revoked nations from the witnesses.* Nations that differ on the rulings would have quorums that don't meet.
- *Every giver repeats the deeds that its own rest on.* It needs no call, but multiplies every log for a case that only a liar causes.

## The plan
Two builders, **R** (rules) and **N** (nodes and the lab). Each step leaves the tests passing.

1. R adds the messages and the calls under "The seam". Countersignatures are kept if they come, and not yet demanded. Meanwhile N does the calls in `wire.proto`, and goes through the tests of three nations.
2. N makes the node and the simulator plead and fetch. R does `Heard`, rule 8, the stall and the test worlds.
3. R demands countersignatures, and makes rulings leave deeds alone. The marks of the five bugs go. N takes the excuses out of the auditor and the simulator.
4. R deletes what is dead, and N does the API and the documents. Steps 1 to 3 are the whole fix.

### The seam
    // msg/authority.proto
    Signed     + bytes countersignatures = 3; // deeds only: exactly a quorum of (nation, 1 byte; signature, 64), by rising nation
    message Countersigned {}                  // only a kind: accord.SignBody(charterKey, new(msg.Countersigned), deedBody)
    message Plea { int32 giver = 1; uint32 mandate = 2; repeated bytes deeds = 3; } // bodies; signed with that mandate's key
    message Heard { repeated Arrival arrivals = 1; } // Arrival: giver, satellite, hour, and the newest deed there that credited the publisher

    // wire.proto, service Partner
    rpc Countersign(boreal.Signed) returns (Countersignatures); // repeated bytes: one for each deed of the plea, empty if refused
    rpc Deeds(DeedsRequest) returns (Fetched);                  // satellite and a DeedsHeld; up to 256 deeds that the caller lacks

    // ledger.proto
    Command    + Witness witness; // giver, the plea's mandate and key, and for each deed: satellite, hour, mandate, after, number, digest
               + Fetched fetched; // signed deeds, and `checked` as in Hear
    Signature  + bytes countersignatures;
    Publish    + repeated uint64 stalled;

    func (c *Charter) Witnesses(giver int) []int
    func (c *Charter) Quorum() int
    func escrow.Countersignatures(c *charter.Charter, giver int, byNation map[int][]byte) (packed []byte, enough bool)
    func ledger.OpenPlea(c *charter.Charter, m *escrow.Mandates, plea *msg.Signed) (*Witness, [][]byte, error) // needs no ledger
    Result.Witnessed []bool // for Witness: which deeds may be signed
    func (l *Ledger) Witnessed(w *Witness) (recorded []bool, news bool) // news: a commit would record something
    Unsigned   + Mandate uint32, PleaKey []byte // the live mandate on its satellite
    func (l *Ledger) Lacking() []Lack           // the slot and giver of each waiting deed, once each, in order
    func (l *Ledger) DeedsFor(satellite int, held *msg.DeedsHeld) []*msg.Signed

### R: the rules
| file | change |
|---|---|
| `msg/sign.go` | `Bare` stays for votes and segments. **It would strip the countersignatures,** so deeds need their own, in `Book.Open`, `takeDeed`, `takeDeeds`, `publishDeeds` and wherever one is measured or saved. |
| `escrow/deed.go`, new `witness.go` | `Open` also checks the countersignatures: the exact length, rising nations, each a witness of the giver, each good under that witness's charter key, **whatever has been ruled of that key.** `Parse` checks none. A deed is `Waiting` or `Honoured`. |
| `escrow/page.go` | `judge` demands `giver.last == d.After`, across mandates, and `apply` always sets `last`. Wherever it says `Fallen` now, it refuses: credits that don't cover `PassedOn` are `ErrUnfunded`. Applied deeds alone count towards `MaxDeeds` and `MaxDeedBytes`, as a deed is admitted, and waiting ones have the same limits apart. Otherwise a liar's stray deeds could make one book refuse what another takes. Delete `replay` and all that is for fallen deeds. `Restore` judges like `Add`. |
| `escrow/proof.go` | `uplinkBytes` adds `65 × Quorum + 3`, before signing as after. `Aboard` goes by number alone. Delete `Shaken`. |
| `escrow/book.go`, `mandates.go`, `ruling.go` | Delete `Reconsider`, `standing`, `Limits`, `Cut` and a ruling's `LastHour`, and `merge`: the first certificate of a motion is the ruling, and its id is the motion's. A vote's `last_hour` stays as its date. `last_deed_seen` and `debits_stand_to` go. Keep `KeepFor` for `Loans`. |
| `escrow/funding.go` | No change is needed. `pickRepayment` has lost its reason, and may go last. |
| `onboard/authority.go`, `disk.go` | Skip a deed that is on board before checking its signatures. Delete `Reconsider`, `fell` and the logged cut. A deed is saved whole. |
| `ledger/witness.go`, new | `OpenPlea` checks the one signature, and parses at most 1,024 canonical deeds of the plea's giver. `witness` applies rules 4 and 5, and checks that the key is one of `Keys` for each deed's satellite. The record is in the store only: **one key for each deed** (hour, satellite, giver, number), with its `after` and digest, and a count for each hour, satellite, giver and mandate. Recorded spans never overlap, so one seek finds a rival: the first number above the new deed's `after`, if its own `after` is below the new number. `Witnessed` is the same judgement, and changes nothing. `forgetDeeds` deletes the record, and raises `Totals.WitnessFrom`, which never falls. |
| `ledger/give.go` | **A mandate's deeds are still published in order, but a stalled one is passed over,** as is one that `Unsigned` leaves out. No deed is published before its own `after`, and one whose `after` is stalled is stalled too. A borrower takes a higher number to mean that its loan has come (`node/borrow.go`), so no other deed may be overtaken. `Unsigned` gives those that are not stalled first, and no more than 1,024 or 512 KiB. It leaves out those that lack either key, have no live mandate, or are over a day past, and any that come after such a one. `publishDeeds` ignores a signature without countersignatures. `stalled` is saved with the pending deed. While a satellite has a stalled deed for an hour that has not passed, `give` refuses loans there, but not gifts with an id. |
| `ledger/deeds.go` | Deeds come in any order and by two ways, so `follow` refuses nothing. **It still keeps `LastDeed`,** by mandate, or a thief's huge number would outlast its key, and only for deeds from their giver's log, repeats included. Delete `takeLastDeed`, the daily repeat and `Doubt`. Skip a repeat by a key for each saved deed (hour, satellite, giver, number), past hours included. A deed that is refused leaves no such key. Rule 8 comes after the branch for past hours and before the book: each of `funded_by` in this nation's name must be *in the book, with countersignatures*. It is no incident, since the deed that it names may be a thief's. A fetched deed skips the check on whose log it is in; one in the nation's own name is ignored. No allowance for a giver's deeds may refuse a fetched one, since an honest nation's may rest on it. `DeedsFor` gives applied deeds in their order, and no pending one. |
| `ledger/partners.go` | One `Heard` for each command, for the deeds that it *applied* with this nation as receiver, woken ones included, and those for past hours. It is kept by hour, satellite, receiver and giver, only for hours within the retention and the horizon, and forgotten with the deeds. `InTransit` reads that. `SignedDeeds` gets the new checks through `Open`. |
| `ledger/motions.go`, `proof.go` | `count` no longer waits for deeds. `review` keeps `REVOKED`, and nothing is `QUOTA_FELL` any more. Raise `version`. |

### N: nodes and the lab
| file | change |
|---|---|
| `node/witness.go`, new | `Countersign`: the caller must be a replica of the plea's giver. Each nation has a limiter of its own, of 4,096 a second and twice that at once, charged before `OpenPlea`: 16 for a plea, and one for each 512 bytes or each deed, whichever is more. `OpenPlea` runs on `checkers`. `Peek` at `Witnessed`. **Only if there is news,** propose `Witness` and **wait for the commit.** Sign what is recorded. So repeats, refusals and a revoked nation's pleas cost no commit. Any replica may answer. |
| `node/lend.go` | `signDeeds` makes one plea for each key, sends it to all witnesses at once over `borrower.partners`, and turns to another replica after `askTimeout`. It checks each answer, publishes as soon as every deed has a quorum, and otherwise what it has when all have answered or timed out. Good signatures are kept between tries. A deed that failed is tried again after 250 ms, doubling to 2 s. New ones are pleaded for meanwhile, and their signatures kept until they can be published. It is reported `stalled` after 5 s. A new leader just asks again. **Call `cameRound` throughout,** or a cut-off leader steps down. |
| `node/lend.go` | `give` commits nothing unless `vigil.expected` holds for a quorum of the witnesses. `Borrow` then answers with no deed, nothing `Spent` and no `LastGiven`, and likewise for a stalled satellite. The borrower passes that lender over, as it does now. |
| `node/fetch.go`, new | A duty of the leader, each second. For each giver it takes up to 16 slots, in turn, that were `Lacking` a second ago too. It asks only that giver, and each giver apart, so that a silent one holds up no other. It drops deeds that are for another slot or known, checks the rest on `checkers`, and commits the good ones. **A giver's round ends at 256 deeds or 512 KiB, and after one that applied nothing it is left for 5 s.** `Deeds` is served from `Peek`, under the caller's limiter. |
| `feed` | No change in logic. See that `authorityBytesS` and its store still pass a crisis, with deeds 3.6 times the size. |
| `lab/sim` | In `nation.go`, pleas, answers and fetches cross the simulated links, and can be lost. A restored giver is the liar. `mayBeOverspent` goes, with every excuse for a cut or a fallen deed. In the end books must agree, and a deed may be pending only if its giver is revoked, lacks a key or a quorum of sound witnesses, or lost its ledger, or if its hour is over a day past. Plant a witness that signs rivals. |
| `lab/audit`, `bench/promises` | `shaken`, `late` and `restsOnLostLedger` go. A deed is due 10 s after its giver, with a live mandate, has reached a quorum of willing witnesses as well as its receiver. Promise P59 becomes: a deed that was not countersigned before its giver's revocation credits nobody before a reinstatement, and shows as in transit. |
| `web`, `client`, `cmd`, console | `fallen`, a motion's cut and `debits_stand_to` go. The giver's list has `pending`. The status counts pending deeds, and says when too few witnesses are heard. `judgeDeeds` need not replay. |
| `bench/month`, `bench/lending`, `bench/reunion` | They publish deeds by hand, and have every key, so they countersign by hand. |
| documents | `architecture.md`, `guarantees.md` (2, 4, 6, 7), the glossary, the runbook's stolen key, `api.md`, the README's limits, and a page for each bug. `deeds.pml` loses its cuts, `REFUND_DISOWNED` and `BACKDATED`. |

### Tests that must change
This list is from reading, not from running. Each change beyond a call needs a second reader.
- **Calls only.** Whatever signs a deed by hand: `accord_test.go` in `escrow` and `lending`, `onboard/ground_test.go`, `segment_test.go` and `bench_test.go` in `ledger`, `sightings_test.go` and the impostor in `trials`, and `node/lend_test.go` and
  `watchdog_test.go`, which need a witness. In the ledger's world, `give` must plead with the other ledgers and never forge, and `hear` must try the pending deeds again.
- **The reproductions.** Both of 44, 48's and 49's pass as they are, with that world. In `TestADeedThatWasNotCreditedIsNotShownAsArrived` the second fork gets no quorum, so it also needs a twin in which the liar withholds a countersigned deed.
  In 105's the loan comes after the votes, and now never arrives: the order on it must be refused, and the one on the gift run. Add a twin whose loan is countersigned first. `TestAPartnerThatWithholdsItsLogStopsNoTransferBetweenOthers` needs a fourth nation, and a liar that really pleads.
- **Those that demand a fall** now demand that a countersigned deed stands, and that any other credits nobody: the five on fallen loans in `ledger/deeds_test.go`, `TestAnAccompliceWithABackdatedDeedCausesNoWrongAnswer`,
  `TestALoanThatARevocationFelledStaysFallenWithoutTheSatellitesDisk`, `TestPassingOnADoubleDealersDeedProvesNothingAgainstThePasser`, `TestARevokedKeyCannotGiveTheFarFutureAway`, `TestARevokedNationDoesNotComeBackUnasked`, `audit/excuses_test.go`,
  and the stories `fallen_quota`, `stolen_key`, `return_after_revocation`, `lost_deed` and `revocation-and-return`.
- **Those about cuts** lose their subject: `TestOneVoterCannotRaiseTheCutOfAMajority`, `TestLapsedVotesVoidNoHonestDeeds`, `lying_voter` and `lying_returning_officer`. Keep what they say of majorities and of work.
- **Those that count bytes:** `uplink_room`, `ledger/proof_test.go` and `TestDeedsThatGoToAndFroStopWhileASatelliteCanStillKeepThem`.
- **Those in which two of three nations trade while the third is cut off, dead or an impostor** need a fourth, and nothing else changed. Look at `trials/hostile_test.go`, `lending_test.go` and `transfer_test.go`, the `smoke` drill, and the scenarios of `bench/promises`. Those of two nations are safe.
- **New ones:** a witness refuses a rival after a restart and from a snapshot; a restored one signs nothing; a refused deed holds up no other slot; rule 8; the small side of a split debits nothing; a giver's or a witness's leader dies in the middle of a plea;
  a vote that never carries stops deeds for a day and no longer; a satellite refuses too few, repeated and strangers' countersignatures.

## Review
A second reader attacked the model and the plan, against `escrow`, `ledger`, `onboard` and the lending in `node`. **The verdict is to build it.** The rules stand. The plan above has these mends.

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
- **A liar can still fill a witness's record,** with 256 deeds for each of some 120 hours of each satellite: 7 million keys among 240, in half an hour, and more as the hours pass. That is the order of what its deeds can take of a book today.
  An allowance for each giver is safe at a witness, since a refusal is never final, and whatever bounds a partner's deeds (bugs 55 and 56) should bound its record too.

Add three tests: a deed that names its victim's next number; a borrower whose loan's first plea fails while a later one succeeds; and repeated or refused pleas that commit nothing.
A fault test of three nations that gains a fourth should keep its old form too, and there demand that no loan is debited, and that a gift waits in transit and arrives after the cut.
