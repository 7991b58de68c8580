# Tests that changed with retryable refusals and the complete search

| test | was | is | why it is as strict |
|---|---|---|---|
| `ledger`: `TestNoOrderIsRefusedForStationsThatOnlyTheLeaderMayHaveLost` | A range of 5 hours; `no_pass` in a cut | 2 hours; `station_unreachable` | The same four steps. With 5 hours the order is now rightly granted, which `TestAnOwnStationThatIsBrieflySilentCountsOnlyForContactsHoursOff` checks |
| `TestNoOrderIsRefusedOnOldNewsOfAStation` | `no_pass` | `station_unreachable` or `timetable_pending`, by case | One exact reason each |
| `TestAnOrdersReasonIsTrue/the energy has come, and no station answers` | Expires `no_pass` | Timetables are heard and the silence is 5 minutes old; expires `station_unreachable` | It still must not blame energy |
| `TestNoGrantCountsOnARevokedNationsContacts` | `no_pass` | `timetable_pending`, naming only the nation in good standing | Still refused, and the revoked nation is not even hoped for |
| `TestPromisesHoldOnAnyWalk`, `TestPromisesHoldThoughTheTimeLeapsAndIsSetBack` | Any reason numbered from `REVOKED` up was a satellite's refusal | Unless the order names someone as missing | Only an order that was never granted can |
| stories `lanes` and `uplink_room` | `no_pass`, three times | `behind_lane`, `timetable_pending`, `station_unreachable`; order `d` ends an hour sooner | The same orders are refused |
| story `return_after_revocation` | The text of an error | Another text | The order is still not granted |
| `TestASightingThatIsShortAnywayGetsTheSameAnswerOnceTheStationsAreBack` | Of `ShortAnyway` | Of `Settling`, which replaces it | The same cases and comparison |
| `TestALaneTakesNoMoreOrdersThanItsSatelliteKeeps` | Relied on unchecked grants beyond the timetables, which was bug 256 | An uplink with room | The same 90,001 orders and answers |
| `TestNoOrderIsGrantedOnDeedsThatNoContactCouldCarry`, `TestAGiftThatCannotBeProvedKeepsNoOrderFromBorrowingBeforeIt` | Expected failures | Pass | The same assertions |
| `node`: `TestNoOrderIsRefusedForWantOfAPassThatAPartnerIsStillPlanning` | Expected failure: not `no_pass` | Must be retryable | Narrower |
| `TestNoOrderIsRefusedForWantOfAPassThatIsStillBeingPlanned`, `TestNoOrderIsRefusedForWantOfQuotaWhileAnEarlierPassIsBeingPlanned`, `TestAStationInDoubtHoldsUpOnlyTheOrdersForPlacesThatItCouldHelp` | A final reason where a lost station had a contact | `station_unreachable` there | The same cases wait |
| `trials`: `TestAStationThatCameBackWhileTheNationWasAwayCausesNoRefusal` | A range of 30 hours; waits for `no_pass` | 24 satellites, and a range just after a near pass of the partner's; waits for `station_unreachable` | The same faults and times. A long range would now be granted on the nation's own station, and show nothing |
| `TestALeaderRefusesNoOrderThatASiblingCouldSendUp` | Expected to fail with `no_pass` | With `station_unreachable` | Only the pattern |
| the auditor's `working_nations_grant` | Excused `no_pass` on a busy host if a grant followed | Excuses `station_unreachable` and `cutoff_too_close` so | Those were the two causes. `no_pass` has no excuse now |
| `trials`: `TestAPartnerThatIsPausedOrSlowCausesNoFinalRefusal`, as first drafted | Wanted any answer within 2 s once the round trip was 3 s. It failed 3 of 20 runs, in which the order was granted after 6 to 8 s | Wants a no within 2 s there, or else a grant | The draft forbade the better answer, which takes two round trips. The bound is promised for a no, and on ordinary links, where it is unchanged |
| `web`: `TestARefusalForQuotaDoesNotSayThatNobodyHasIt` | The advice must say that a partner may be cut off | It must say that none would lend, and not that one is cut off | A silent partner now has its own reason. The advice still must not say that nobody has the quota |
