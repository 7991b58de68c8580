# Tests that rosters changed

| old | new | why it is as strict |
|---|---|---|
| `TestANewMandateShutsOutAStolenReplicaKey`, an expected failure | `TestARosterShutsOutAStolenReplicaKey` | The old one asked a new mandate to end a key that the true replica was still using, which no fix could do. The new one replaces that key, during a cut, and makes the same call. It also checks that the call worked before, that both siblings and two partners refuse it, one of them after losing its disk, and that the nation goes on. |
| `TestAReplacedKeyHaltsNobodyThroughAnAccomplice`, an expected failure | the same name | The old one ended the theft with a plain reinstatement, after which no rule can tell the accomplice from a partner with proof of a loss: `TestEachPartnerHasOneSayOnWhatCameBeforeANewKey` demands the halt for the same bytes. That is now a stated limit. The new one follows the runbook, which ends a theft with a new life, and shows the same head after the same wait. It shows it again after the next change of key, which failed before, and checks that a true loss still halts. |
| `TestSignaturesCoverEverythingButAddresses` | the same | Two new fields are outside the fingerprint. `Rosters` bears signatures of its own (`TestTheThiefOfOneMachineSignsNoRoster`), and no file can set `OutOfService`. Every older field is checked as before. |

Three fixtures changed, and no expectation: `lineToAStation` gives its node an endpoint and a machine, `leastRole` knows the new `/v1/roster/heard`, and a test of `offsite` reads the keepers through their new accessor.
