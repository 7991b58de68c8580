# Tests that the sequence of rulings changed

| old | new | why it is as strict, or what it gives up |
|---|---|---|
| `TestTwoReinstatementsThatCrossLeaveTheNewKeyInCommand`, expected to fail among three | the same name, among four | Both grants get their votes unseen, and each is made to win in turn. If the old key's wins, the other fails and is put again, so somebody always commands. Among three, `TestALateReinstatementGivesAReplacedKeyNeitherSatellitesNorTheVoice` already has the limit. |
| `TestThreeGrantsThatCrossBringNoOldKeyBack`, likewise | the same name, among four; `TestAmongThreeNationsTheLastOfGrantsThatCrossCommands` | The same three grants: only one carries. The second test has the old set-up, and states the limit and its bound. |
| `TestALapsedVoteRevokesNobodyWithABackdatedOne`, likewise | the same name, among four; `TestAmongThreeNationsALiarCanCompleteALapsedRevocation` | The same 200 days, judged at every nation and on board. The second has the old set-up, as a limit. |
| `TestAReplacedKeyCompletesNoMotionFromBeforeTheGrant`, likewise | the same name, among four; `TestAReplacedKeyCanCompleteARevocationWhoseVotesAreFromBeforeTheGrant` | **Weaker for revocations:** the old test let no time pass, and the new one waits 38 days for the renewal. It adds grants, with no wait. The second has the old set-up, as a limit at any size. [Why](one-sequence-of-rulings.md#renewals). |
| `TestANationThatLacksItsNewKeyIsStillHeard`, expected to fail | `TestNoNationVotesForAKeyThatMostReplicasLack`, `TestAVoteForANewKeyWaitsUntilMostReplicasHoldIt` | It began with a key granted that nobody held. The new ones show that no such grant gets a vote. A nation that loses its key afterwards is still not heard. |
| `TestAVoteIsCheckedAgainAsItIsApplied` | the same | Its votes bear a possession. The checks are unchanged. |
| `TestOfRivalVotesThatAreSentAtOnceOnlyOneIsCast` | the same | The rival keys are for the nation that is up, whose replicas hold them. The checks are unchanged. |
| `TestAFailedHandOverRefusesNothingThatTheSiblingCouldSendUp` | the same | One replica of three has the key, so the grant comes as a certificate and not by a vote. The checks are unchanged. |
| `TestARevokedNationDoesNotComeBackUnasked`, last step | the same | It first sees the grant refused. The nation then has the key for the first vote, and loses it before the second. The old checks follow. |
| `TestANewKeyEndsWhatAThiefOfTheCharterKeyBegan` | the same | The grant gets its first vote before the thief takes the replicas' place, and carries when it did. The open order no longer expires, so it is cancelled, and the partner must see that ending instead. |
| the check `revoked_stays` | the same | For a revoked nation it is unchanged. For one that only changed its key, which no scenario did before, orders may run on, and the old key must load nothing. |
| the auditor's `revocations_hold` | the same | A ruling's signers may stand in for the voters that its holder has heard of. A majority must still have been told to vote, and now over two thirds must have signed. |

The simulator's grants now go through the sequence, and some seeds also change a key, which moves those seeds' later draws.
