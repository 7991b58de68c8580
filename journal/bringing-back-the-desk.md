# Bringing back the desk: the ledger

Commit `567762f6` had urgent orders, replacement, all-or-nothing batches, campaigns, watches that resume, named witnesses and small shares. It was written on `a16cec8c`.
The release `39a8fefa` had 395 more commits, most of them fixes, and one new idea: nothing is confirmed before the stations have it, so a new life begins with all that was confirmed.

The cherry-pick had 46 conflicts in the ledger. With those resolved, two things failed: a policy's new part, and the list of all kinds of state. **No other fault below showed in any test.** A model found each by reading a feature beside the newer rules.

## Kept, and dropped

| | why |
|---|---|
| Kept: all the features, resting lanes, and the searches that look at fewer seconds and contacts | |
| Dropped: its `promises.go`, `OnlyReleases` and the larger bound on a word | No order is granted before its deeds count (bug 584), so no earmark begins |
| Dropped: `floor_count.go` and its guesses at partners' floors | `PartnersFloor` does that. Of its `floor.go` we took one line, which reads `DealtBudget` |
| Dropped: `msg/multiples.go` | A signature check of our own is a risk. It is better to verify fewer deeds |
| Renamed: its `news.go` is `watch.go` | The release has a `news.go`, about partners' logs |

## Rethought

| what was wrong | now | test |
|---|---|---|
| `Book.Position` and `Book.Owned` took a share's average hour. With small shares that is wrong in every hour, and so were the reserve and what counts as lent | `DealtBudget` | `TestWhatANationOwnsIsWhatItWasDealtInThatHour` |
| A new life takes a policy part by part, and `in_turn` was no part | It is one | `TestANewLifeHasEverySetting` |
| A campaign was copied when started or cancelled. It may last a year, and stations keep 40 days | It is copied daily, at its end, and again for a new station | `TestACampaignOutlastsTheStationsOldestPieces` |
| Its scenes were rebuilt from its orders, which are forgotten sooner. A finished campaign could come back as cancelled | The copy says how each scene ended, in about two bytes | `TestACampaignThatHasEndedComesBackAsItWas` |
| After a fork, a campaign whose serial or id was taken was dropped without a word | Both are kept, as orders are | `TestTheCampaignsOfTwoBranchesAreAllKept` |
| Rounds that a wrong leap of time had passed stayed missing, and the orders that setting it back cancelled were not made again | Both are ordered again | `TestSettingTheTimeBackRevivesTheRoundsThatALeapPassed` |
| A campaign's retry was a conflict if an added satellite had changed a default amount | Its digest leaves defaults out | `TestACampaignsRetryMayHaveOtherDefaults` |
| A halted ledger answered the retry of a batch or a campaign from records that may be old or unconfirmed | The check moved into `answered`, which orders and batches share. Campaigns wait for the new life | `TestABatchIsAnsweredAfterALossOnlyOnceTheCopyIsRead`, `TestAHaltedLedgerVouchesForNoCampaign` |
| An entry of the copy has 32 orders and a batch up to 100, so a new life could have a part of one | A batch's answers share an entry | `TestAKeeperHasAllOfABatchOrNone` |
| If the copy had a replaced order and not its replacement, the retry was refused, and the desk had neither | A request may replace what it has replaced already | `TestAReplacementThatTheCopyHasHalfOfIsGrantedAgain` |
| A batch could close the lane on an order that was borrowing | It waits, as one order does | `TestABatchDoesNotCloseTheLaneOnAnOrderThatIsBorrowing` |
| A batch's order lost the names of those whose silence cost it a steeper window | They wait with the batch | `TestABatchsOrderSaysWhoseSilenceCostItASteeperWindow` |
| A token with other rights to cancel passed for a retry | It is a conflict | `TestATokenStillCancelsOnlyItsOwnAfterARecovery` |

Each test fails with its fix taken out. So does that of [bug 410](bugs/bug-410-lane-numbers-that-the-copy-lacked.md), whose fix came through the merge.

## Options that lost

- **A new life goes on with its campaigns.** It would need each area's centres in the copy, up to 160 kB, and a rule for a life that could not read the whole copy. All its open orders expire anyway (bug 985).
  So it still cancels them, and says so. Once keepers hold the log, campaigns go on with no rule at all.
- **Copy every kept campaign every day,** with one cursor and no entry at a campaign's end. That sends an ended one 30 times, and an outline with its scenes can be 300 kB.
- **Keep a replacement in one entry with all that it replaces.** A batch can replace 3,200 orders, which is too many for a thin link.
- **Copy the watch's lists.** They name revisions of the ledger that is lost. A watch whose position is unknown lists the orders again.

## Formats

- **Ledger 45 needs no migration.** `567762f6` had none either. Every new field's zero is right for an old record, the prefixes `4` and `%` were never used, and `Load` works out the new indexes.
  `TestTheOrdersOfEarlierLedgersCanBePassedReplacedAndWatched` upgrades each fixture from 40 to 44, and then retries, passes, replaces and watches one of its orders.
- **These features leave the wire at 13.** A passed order's command keeps its first lane number, and an urgent one has none, as a held one has. The two new reasons are only for refusals, which no partner hears of. The copy is sealed, so its keepers read none of it.
- **A charter without the new fields is the same charter.** `TestACharterOfLedger44KeepsItsFingerprintAndItsDeal` compares its text, fingerprint, deal and witnesses with the frozen ledger 44's, for 1 to 32 nations with uneven shares.

## Wrong guesses

- We expected `cancels_only_own` to need a place in the copy. But live tokens have none: a restore revokes them all, and only old disks keep any. What must survive is the name of each order's desk, which is in its history.
- We expected resting lanes to miss something, since the tick has changed. A build that tried every resting lane anyway, and panicked if one had work, passed 200 seeds of the simulator from 5700001, and 160 from 15700001, which mix in these features.
