# Trials that measured the machine

These changes follow [bug 755](bugs/bug-755-the-host-took-the-processors.md). A second model's verdicts are at the end, with what was tightened since.
No workload, seed or figure of a limit changed.

## Limits that count only the time that the machine was given
They use `internal/lab/host`, which equals the wall clock where nothing is stolen. While a host steals, they also allow for more of Boreal's own timers, so they are looser there.

| where | limit |
|---|---|
| `launchtest.Await` and `Within`; `within` in the trials and in `web`; `loneNation.holds`; the waits in `launch` and for `boreal up` | Each caller's own. Where a test waits to see that nothing is answered, it now looks for longer |
| `TestOrdersForOnePlaceAreNotRefusedWhileOwnQuotaSeesIt`, `TestAQueuedOrderForAPlaceIsGrantedOnceThePartnersAreBack` | 60 s and 100 s |
| `TestAGreedyDeskIsTurnedAwayAndAModestOneIsServed` | 1 s, and a median of 0.5 s |
| `TestPartnersLendAndPassOnNews`, `TestAmongFourNationsATransferNeedsNoLinkBetweenItsEnds` | 10 s |
| `TestANationGoesOnGrantingWhateverAPartnerClaims` | 1 s |
| `TestAPartnerThatIsPausedOrSlowCausesNoFinalRefusal`, `TestAStationThatIsDownForSecondsCausesNoFinalRefusal` | 2 s |
| `TestAPartnerThatWithholdsItsLogStopsNoTransferBetweenOthers` | 15 s and 30 s |

`TestALenderThatIsHeardButCannotHearCountsAsSilent` keeps the wall clock, since its bug is a timer of 20 s.

## Other changes
| test | change | why it is as strict |
|---|---|---|
| `TestABatchThatIsSentAgainIsAnsweredInTheEnd` | Its minute lasts until a yardstick has also sorted 10,000 numbers 75,000 times. A Xeon core does 75,900 in a minute, by the median of 2,000 | It is still a minute on such a core, and the yardstick runs none of Boreal's code. Progress alone was [judged too weak](bugs/bug-30-a-batch-that-is-sent-again.md) before |
| Those of `sightings_test.go` and `gifts_test.go` | An order that is "not decided yet" after 5 s is sent again, as one whose search ran out of time was | There are still five tries, and the answer is judged as before |
| `TestDesksAreTurnedAwayWhileTheirOrdersReachPartnersLate`, `TestABacklogThatNoLinkCouldCarryInTenSecondsCrossesAtTheLinksPace` | A batch that gets 503 `unavailable` is sent again | They judge 429s and the partner's view. A 429 still ends the load. One passing 503 no longer fails them |
| `TestANationRestoredFromAnOldBackupHalts`, `TestARestoredNationDoesNotGrantWhatItGaveAway`, `TestASavedOrderOutlivesARollbackOfAllDisksDuringACut` | The same, for the order that must get `halted` | Any other answer fails them, and so does a 503 that lasts |
| `TestBothOrdersUnderOneSerialAreFoundWhenTheLastStationReturns` | It reads the hour once | Both orders were always meant for one hour |

## What starving showed
Under `starve 60`, with four trials on four cores, 131 of the 132 unchanged trials passed.
`TestAThawedNationTakesTheTimeFromItsStations` failed: after 45 s, replica 0 still took its clock to be right. Slowness alone doesn't explain that.

With `SPELL_MS=150 starve 80` and up to ten trials on four cores, the three unexplained tests of bug 755 passed 25 runs each.
The other trials were stopped after 98. They showed the failures on 503s above. These also failed, and are not changed:

| test | what it met |
|---|---|
| `TestAnOrderGoesUpThroughAStationWithANewKey` | A change of roster was refused, since most stations were down or behind |
| `TestANationComesBackFromItsCopyAlone` | A write that the client doesn't repeat got 503 |
| `TestTheFormerHoldersCommandIsStale` | The mission clock had passed the last contact before its window |
| `TestAReplicaWithoutAMirrorRefusesNoOrderThatAPartnerWouldLendFor` | A retryable refusal that named the lender as silent |
| `TestASealedOrderRunsThoughItsNationAndItsSatelliteAllReboot` | The order ended as `no_record`. The cause was not traced |
| `TestALenderThatIsHeardAgainAfterACutCanBeAsked` | One order of 30 was refused |

## Checked by a second model
At `baaab203`. Only the batch test was run. The rest was read. The last column was added afterwards. Its changes are [checked below](#the-mends-checked-by-another-model).

| change | verdict | to tighten it | what was mended |
|---|---|---|---|
| Limits in given time | The old ones were wrong under a stall, and the new ones are as strict without one. With one, a late answer passes unlisted, and time stolen from other cores counts too | List the test if the wall clock's limit was missed | `launchtest.Await` and the limits of the trials named above list it (`TestALimitThatOnlyTheWallClockMissesIsListed`). A single call's `patience`, and the waits in `web`, `launch` and for `boreal up`, promise nothing and still don't. Only the process's own cores count (`TestTimeStolenFromOtherCoresDoesNotCount`) |
| The batch's yardstick | Weaker on any slow or busy core, with nothing stolen. It shares cores with Boreal, so a Boreal that wastes them lengthens its own limit | Use `launchtest.Within`, or limit the replicas' processor time | The yardstick is gone. The limit is a minute of given time. If the host stalled the machine in it, an answer within one more gives no verdict |
| Bug 30 put back in part | **The test passes**: in 38 s if saved orders are searched again, and in 32 s if a part also has no limit of time. Both are within the old minute, so this gap is not new. The long search was left after the first try, so the whole bug is untried | Keep a planted bug that this test is shown to catch | `git apply internal/lab/trials/testdata/bug-30.patch` puts all three parts back: the long search first, for saved orders too, and 5 s for a whole try. The test then fails, with 456 orders saved. Without the long search it passes, in 34 s; `TestOrdersThatAreSavedAreAnsweredWithoutASearch` is for that part. CI doesn't apply the patch |
| 503s sent again, in five tests | **Weaker on any machine.** They accept 503s for all of `patience`, not just one. A grant still fails those that want `halted` | Send again only if time was stolen during that try | Only if stalls came to a second during the try or in the 10 s before it (`TestOnlyAStallHoldsARequestUp`). With one 503 planted in the node, the three tests that want `halted` fail |
| `ErrUndecided` sent again | Weaker on any machine: four undecided tries now pass | The same | The same. With one planted for each order, `TestAnOrderForAPlaceIsGrantedInAnyOfItsSightings` fails |
| One reading of the hour | The old test was wrong, and the new one is as strict | | Nothing to mend |

## The mends, checked by another model
At `6c96e45f`. With no stolen time, these trials are as strict as at `c640f28b`. No starved run was repeated.

| mend | verdict |
|---|---|
| Limits in given time | Mended. A limit that only the wall clock misses is listed |
| The batch's minute | Mended. It passes in 38 s. A second of stalls gives it a whole further minute, with no verdict |
| Bug 30 put back | Confirmed. With the patch the test fails, with 725 of 1,000 orders saved |
| 503s sent again | Mended, and the five pass three runs of three. A grant still fails those that want `halted`. **A 503 that a stall excuses is not listed**, so `--release` doesn't see it |
| `ErrUndecided` sent again | Mended, and likewise not listed. Two of its tests pass three runs of three |
| One reading of the hour | As strict |
