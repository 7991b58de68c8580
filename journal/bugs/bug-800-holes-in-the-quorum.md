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
| 820 | A halted nation answered 404 to revoking a token that only its newer disks had, and confirmed a new token that those lacked. | Both get 503 `halted`, the second [with its secret](bug-832-a-halt-confirmed-writes.md). | `TestAHaltedNationConfirmsNoSettingThatItsStationsLack` |
| 822 | It confirmed a replica's new key, likewise. | That takes effect, and gets 503 `halted`. | the same |
| 821 | With one station dead and one emptied, a start had no quorum, though only one was missing. Partners waited for its signatures. | It abstains until it has heard enough. | `TestANationWhoseStartHasReadNoQuorumAbstains` |

### 823: disks from four keys ago
A head bears only the nation's newest four keys, and one without a ledger's own key proves nothing to it. So disks from four keys ago, with every partner out of reach, took no station's word, and granted a window again.

Halting on such a head would let a thief of the charter key halt the nation. Counting its station as empty is not enough, since a start that has heard all stations goes on.
So a head that covers entries which the ledger lacks, and bears only keys that the ledger has never had, leaves its keeper unheard (`cannotJudge`). No piece is sent over it unless a quorum of the others vouches for the ledger. It is judged once a partner tells of the keys.

The cost: such a nation answers 503 until a partner is in reach or the newer disks are back. A thief who has both the charter key and a replica's, and writes such heads to most stations, stops the nation until their copies are emptied or they are removed.

Test: `TestDisksFromManyKeysAgoAreNotTakenForCurrent`. A second model saw it fail with the fix undone. But the package's tests all passed without the rule for sending, and without that for a fresh reading.
`TestAHeadOfUnknownKeysVouchesForNoReadAndIsNotWrittenOver` fails without either.
