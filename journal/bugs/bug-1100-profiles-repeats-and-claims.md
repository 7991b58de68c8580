# Bugs 1100 to 1106: profiles, repeats and partners' orders

Models that tested or read ledger 44 left these as leads. Each test was seen to fail without its fix.
1100 to 1102 and 1104 were also shown on an Accord of real processes with the commands of ledger 43, and not with the fixed ones. The test of 1105 makes up the node's answer in the browser.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 1100 | With a profile of Brennia's that omits `nation`, `--nation 0` voted as Brennia. | A number that is left out was read as 0. | It is read as -1, which no flag names. | `TestAProfileThatGivesNoNumberIsNotTakenForNationZero` |
| 1101 | A token from a file with Windows line endings was retried until the timeout. A write id did the same. | `net/http` refuses the header, which looked like a failed replica. | White space around a token is dropped. Any other control character in either fails at once. | `TestATokenMayEndInACarriageReturn`, `TestWhatNoHeaderCanCarryIsNotTried` |
| 1102 | A profile with a byte-order mark got "invalid character". | JSON has no such mark. | It is decoded as other files are, so UTF-16 opens too. | `TestAProfileMayHaveAByteOrderMark` |
| 1103 | `AllClaims` gave a cut-off nation's list as whole. | It kept only a page's items. | It ends with `ErrIncomplete`, and names the partners. | `TestAListOfClaimsSaysWhoseItMayLack` |
| 1104 | `close --from 14:00` got no answer and never arrived. Repeated after 14:00 with its `--write-id`, as advised, it closed the next day. | A time of day means the next one. | The advice gives each such time with its date, and `--write-id` takes none without. That holds for `open` and retirements too. | `TestARepeatedWriteDoesNotMoveToTheNextDay` |
| 1105 | A vote's answer was lost, and another desk replaced that vote. A later press cast none, and showed no complaint. | It reused the first press's write id, as in bug 940. | If the answer to a second press lacks the nation's vote, the console says so, and asks whether to vote anew. | `TestASecondPressOfVoteSaysSoIfItCastsNone` |
| 1106 | On disks from before its revocation, and with no station heard, a token could read `/v1/claims`. | Partners' orders are not in the ledger, whose reads wait for the stations. | They wait as an administrator does. | `TestALedgerThatMayBeOldShowsARevokedTokenNoOrderOfAPartners` |

## Not taken
- For 1100, asking the endpoints whose they are would have shown them another nation's `BOREAL_TOKEN` first.
- For 1104, taking the nearer of two days would guess wrongly after twelve hours. Without `--write-id` the command is a new one, and means the next 14:00, as its help says.
- For 1105, the fix of bug 940 makes a new write unasked. A proposal may by then be for another mandate, and its vote can't be taken back.

Old disks still show such a token the status, the metrics, the stations, the rosters and the release, which an operator needs to bring the stations back.
