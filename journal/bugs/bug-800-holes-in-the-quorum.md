# Bugs 800 to 807: holes in the stations' quorum

A model that tried to break the fix of [bug 502](bug-502-the-last-second.md) found them, each in 3 runs of 3.

| bug | how it showed, and why | fix | test |
|---|---|---|---|
| 800 | An old ledger heard of its new key before it heard its stations. Their heads lacked that key and so proved nothing, and a window was granted twice. | The former key counts for the copy's heads until a tick shows that a quorum was read. | `TestANewKeyHidesNoRollbackFromALedgerThatIsYetToBeChecked` |
| 801 | Both stations with an order could be removed. The guard went by what most of the present stations had, which the first removal lowered. | It goes by the furthest position that was ever safe. | `TestAStationIsNotSparedWhileMostLackWhatWasOnceConfirmed` |
| 802 | A halted nation sends no copy, but confirmed a revocation and a policy. Putting the newer disks back undid them. | Both take effect, and are answered 503 `halted`. | `TestAHaltedNationConfirmsNoSettingThatItsStationsLack` |
| 803 | A confirmed change of a replica's key went with the disks, since no piece held the roster. | The copy has it. | `TestTheCopyHasTheNationsRoster` |
| 804 | An old ledger filled an emptied station of ledger 42, which can't mark that, and then took its word. | An empty station is sent nothing until a quorum is read. | `TestAStationThatLostItsDiskVouchesForNoStart` |
| 806 | A halted nation with no quorum showed its old policy and blackouts, since only some reads waited for the copy. | Every read that the gate holds waits for it. | `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete` |

A station of ledger 42 whose refill is cut short still counts in a reading, until it is upgraded and refilled.

## 805: a second founding
A ledger from `node found` counted empty stations, so that a nation could be founded with one down. So if one station never ran, one lost its disk with the replicas, and the third and all partners were down, it granted a window again.

Every disk within reach is then just as at a true founding, so the exception is gone. A flag for the operator would have left the hole to whoever forgot it.
The cost: a founding waits until each station has answered once, or is removed. So may a start just after an upgrade from ledger 40, which kept no copy.

Test: `TestAFoundingAfterALossTakesNoEmptyStationsForAQuorum`.

## 807: a damaged end
A station took damage at the very end of its copy for a torn write, and still counted in a reading. With old replicas' disks, and the other holder down, a window was granted again.

The two can't be told apart, so such a station now counts as being refilled. One byte of the damage stays until the next piece covers it, so a restart forgets nothing. A marker file would have needed room on a disk that may be full.
The cost: if a loss of power tears a write at most stations and restarts every replica, the start waits for all stations. A file that is cut exactly between two pieces is a disk that went back, which no station can notice.

Tests: `TestAStationWhoseCopyHasADamagedEndVouchesForNoStart` and `TestATornEndIsRememberedUntilTheNextRecord`.

## 820 to 823: what those fixes left
Another model found these in the fixes of 790, 800 and 802, each in 3 runs of 3.

| bug | how it showed, and why | fix | test |
|---|---|---|---|
| 820 | A halted nation answered 404 to revoking a token that only its newer disks had, and confirmed a new token that those lacked. | The first gets 503 `halted`. **The second is open** (`TestATokenThatIsMadeInAHaltOutlastsIt`). We refused it too, and took that back: after a restore, desks need new tokens to read their orders, and `boreal up` makes some. | `TestAHaltedNationConfirmsNoSettingThatItsStationsLack` |
| 822 | It confirmed a replica's new key, likewise. | That takes effect, and gets 503 `halted`. | the same |
| 821 | With one station dead and one emptied, a start had no quorum, though only one was missing. Partners waited for its signatures. | It abstains until it has heard enough. | `TestANationWhoseStartHasReadNoQuorumAbstains` |

**823 is open.** A head bears only the nation's newest four keys, and one without a ledger's own key proves nothing to it. So disks from four keys ago, with every partner out of reach, take no station's word, and grant a window again.
Counting such a station in no quorum is not enough, since a start that has heard all stations goes on. Halting on such a head would let a thief of an old key halt the nation. No fix has been tried.
`TestDisksFromManyKeysAgoAreNotTakenForCurrent` is expected to fail.
