# Bug 201: a change of key undid a reinstatement that was open beside it

## How it showed
The review of [bug 188](bug-188-a-change-of-key-lifts-a-revocation.md) found it. A nation that was revoked on one satellite proposed its reinstatement there, and then a change of key.
Both carried, in either order, and the nation was still revoked.

## Cause
The change of key was worded to keep the revocation. It had the higher mandate, and the newest alone decides.

## Fix
A nation that has seen one of the two carry refuses a new vote for the other (`Mandates.Crosses`), and says to propose it again. The new motion is worded by both.

## Tests
`TestAChangeOfKeyUndoesNoReinstatementThatWasOpenBesideIt`. With real processes, both orders now end with the nation reinstated.

## Cost
One more motion. If a majority votes for each before it sees the other carry, as across a cut, the nation still ends up revoked, as `boreal mandates` shows, and needs another reinstatement.
To refuse for an open vote too would let a reinstatement that never carries block a change of key for a month.

## Review
The test fails without the fix. On real processes a liar's open motions, at the next numbers and the highest, hindered neither a reinstatement nor two changes of key.
Only a motion that has carried makes a nation refuse, and one that is proposed again passes.
- **Broke:** the reverse. If the change of key was put first, the reinstatement got the higher mandate and named the old key. Both carried, in either order, and that satellite was left to the replaced key.
- **Fixed:** a nation refuses a vote that would leave a satellite to a replaced key (`Mandates.LeavesOldKey`, `TestAReinstatementUndoesNoChangeOfKeyThatWasOpenBesideIt`). Both orders now end with the new key on real processes.
- **Left open then:** both motions carrying unseen. It showed across a cut on real processes, and another reinstatement ended it.
  A fix would have the newest grant leave alone what it doesn't mean to change, in satellites too.

## Review of the second fix
Each test fails without its own rule. The first test's set-up only moved into helpers: its motions and checks are the same.
On real processes the runbook's steps passed in a row: a stolen key, changes of key on all and on one, and reinstatements on one. A liar's open motions hindered none.
- **Broke:** a reinstatement on *all* satellites that named no key, and was put while the new key's grant was open. Its last voter had seen that carry, and the revoked key still got every satellite and the voice back.
- **Fixed:** no nation votes for a key that has been replaced on all satellites (`TestAReinstatementOnAllSatellitesBringsNoReplacedKeyBack`). So a nation can't go back to an old key, and must make a new one.
- **Broke:** one grant at the highest number barred every later change of key. That is [bug 209](bug-209-the-last-mandate.md).

## Tried for what was open
Both tries changed `Mandates.Continues`, and depend only on the set of rulings, not on their order. Both passed the test across a cut, and neither was kept.
1. What an earlier mandate has lifted stays lifted under later ones. But a grant from *before* the revocation, with a high number and a late last vote, then stands, and the stolen key commands again.
   No test of the ledger, escrow or satellite noticed. `TestAReinstatementRevivesNoGrantFromBeforeTheRevocation` now does.
2. The same, unless the later grant names a revoked key. A grant of the thief's own key still came back.

A grant that keeps a revocation on purpose is worded just like one whose voters never heard of it. So a fix seems to need a new field for the revocations that its voters knew of,
and for the reverse case a reinstatement that names no key.

## Fix of the rest
A grant now says what it means, in two new fields (`escrow/succession.go`). Ledgers and satellites work the result out from the set of rulings alone.
- **`replaces`** names the keys whose place it takes. None of them commands its satellites, or is the voice, under that mandate or a later one. A voter refuses a list that is not the present keys.
- **`awaits`** says, where it keeps a revocation, which revocations its voters knew of. It stands there once an earlier grant has lifted them all, for its own key or one that it replaces.
  So a grant from before the revocation stays dead, and a reinstatement with a new key lifts nothing for a thief's grant.
- A change of key that keeps a revocation skips a number. A reinstatement that is put beside it then comes before it, whichever was put first, and both take effect.
- A satellite in safe mode counts an open vote for a change of key against every mandate of that nation's.

Two other ways were thought through, and not built. Voters could refuse one of two open motions, but two majorities may share only a liar.
A reinstatement could name no key, but then a mandate's key would change while it is in use, and nothing would fence the old key's commands.

**Tests.** `TestAChangeOfKeyUndoesNoReinstatementAcrossACut` now passes. `ledger/succession_test.go` has the reverse case, the thieves' cases and the lost disk, and `TestAReinstatementAfterAChangeOfKeyFreesTheGeneration` the satellite's.
`TestNoSetOfRulingsBringsARevokedOrReplacedKeyBack` words six motions, each by voters who have seen only some of the others, and judges all 64 sets of them by what the voters knew. It tries 4,000 such agendas, and 60,000 passed once.
The Spin models have no keys to change, and the simulator words its own motions, so neither tries the new fields.
On real processes the two motions carried on either side of a cut, in the order that had left the old key in command. The nation ended with the new key everywhere, and its order ran.

**Cost.**
- The wire is version 10, the ledger 31 and a satellite's disk 7. Each vote for a change of key has 34 more bytes for each old key, and one for each satellite if it keeps a revocation.
- If the old key still gets the later mandate, nobody commands there until one more motion carries. That is so when a nation that is revoked everywhere gets two reinstatements, the new key's first.
  It is also so if a mistaken key is passed over by granting the present one again, and the mistake then carries late. The mistaken key is then the voice. To pass over a mistake, grant a new key.
- A reinstatement with one new key and a change to another still leave the nation revoked there, since the second may be a thief's.
- A change of key must be proposed again if another has carried since it was put. It names at most eight old keys.
- A satellite that restarts while a voter has not seen a change of key carry may wait for one more nation, under the new mandate too.

## Review of the third fix
No way was found for an old vote to lift a revocation, or for a key that a ruling names as replaced to command. The new fields count only in a certificate, so a minority can spoil no key with them.
A book judges a deed by the keys of its mandate and by its countersignatures, and neither depends on them. So a deed under a key that is later found replaced counts everywhere or nowhere.
The tests fail without the rule of `Outlives`, without that for a replaced key, and without either rule for open votes in a segment.
On real processes the runbook's steps passed in a row, with orders run between them and after a satellite's restart: 16 revocations and grants, on all satellites and on one.
- **Broke:** a mistaken key for one satellite was passed over by granting the present one again. A nation that had seen that carry still voted for the mistake, and nobody commanded there. It showed on real processes, and was harmless before.
- **Fixed:** no nation votes for an earlier mandate that would replace the present one's key (`TestNoNationVotesForAChangeOfKeyThatHasBeenPassedOver`).
- **Broke:** a vote for a grant counted against that very mandate in safe mode. One voter that had not seen it carry and one silent nation of three kept a reinstated nation from running anything.
- **Fixed:** a satellite doesn't count a vote whose certificate it has (`TestAVoteForARulingOnBoardKeepsNobodyInSafeMode`). It still waits if that voter has several open votes about the nation, since it then names none.

**Still open.**
- The three crossings under "Cost" leave nobody in command until one more motion carries. `TestTwoReinstatementsThatCrossLeaveTheNewKeyInCommand` shows the first, and is expected to fail.
- So do two grants of one mandate, of which one replaces the other's key. Both keys can then countersign as that nation's.
- Two changes of key that cross don't name each other's keys, and a full list of eight leaves some out. A grant of such a key takes effect if its voters have not seen the later change. Those who have, [refuse it](bug-211-a-key-replaced-on-some-satellites.md#review).
- A nation checks a vote before it commits it. So of two grants of one mandate to different keys that it is sent at once, it may vote for both: 3 tries of 20 did on real processes.
  That is older than this fix. Each still needs its majority, and a mandate that is granted twice has both keys, as it does through a liar. It is [fixed below](#check-and-vote-in-one-step).

## Review of those mends
Nothing broke, by the code and in the ledger's tests. They were not tried again on real processes.
A satellite passes over only a vote that names a ruling which it holds. A voter with several open votes about a nation names none, so no other vote can hide behind that one. A liar that names such a ruling only hides its vote, as in bug 13.
After each of 400 random histories of crossing grants and revocations, a new key could be voted for on all satellites and on each, and then commanded.
`TestThreeGrantsThatCrossBringNoOldKeyBack` now shows the old key that commands again, and is expected to fail.

## Check and vote in one step
A replica checked a vote against its ledger, and then committed it. Another vote could be committed in between, through any replica.
The ledger now checks it again as it applies it (`checkAndVote`), so the later of two rivals is refused as if it had been sent later. That holds for every rule of `CheckVote`.
The unchecked command stays for the simulator and for tests, whose voters are careless on purpose. No node sends it.

**Tests.** `TestOfRivalVotesThatAreSentAtOnceOnlyOneIsCast` sends three rivals to three replicas, ten times over. `TestAVoteIsCheckedAgainAsItIsApplied` has two in one batch. Both fail without the check.

**Cost.** The ledger's version is 34, and each replica checks an own vote's signatures twice. The other crossings are still open: they are between nations.

## Review of that step
Both tests fail without the check, and passed 20 times. Nothing broke on real processes, with five nations of three replicas.
Of three rivals that were sent to three replicas at once, one was cast in each of 36 tries. Without the check, two or three were in 2 tries of 12.
A vote for a grant, a revocation or a reinstatement was sent to twelve replicas at once, so that repeats crossed it and its ruling. Each got 200.
Two grants that name no mandate and are put at once may get the same number. The later is now refused, and must be put again.

## What is left is a limit
Among three nations or fewer, a [sequence](../one-sequence-of-rulings.md) would need every nation's signature, so one that is cut off or hostile could block every reinstatement. We keep the majority there.
Grants can then cross, and one more grant mends it. [The limits](../../docs/limits.md#rulings-and-stolen-keys) say so.

## Open again
Calling it a limit fixed nothing, so it is a known issue again. `TestAmongThreeNationsReinstatementsThatCrossLeaveTheNewKeyInCommand` and
`TestAmongThreeNationsGrantsThatCrossBringNoOldKeyBack` are back unchanged, and are expected to fail.

## Tried: passing over the later grant
The commit "Pass over a grant whose key has been replaced" has it, and the next reverts it. `Mandates.Current` skipped a grant whose key an earlier one had replaced, by name or by crossing it. Both expected failures then passed unchanged.
- The first form failed `TestNoSetOfRulingsBringsARevokedOrReplacedKeyBack`: the skipped grant had itself replaced the key that came back. The second skipped no such grant, and passed.
- **It broke the fencing.** Whoever hears the later grant first sees the mandate go back, from 3 to 2. With an order sealed under 3, the satellite rejected every segment of that nation's, since one under mandate 2 can't speak for 3. So the nation granted orders that never went up, which is worse than having no key in command.
  A satellite's blackouts and the witnesses' floors also take the higher mandate for the later.
- By reading, partners and satellites of wire 13 would have gone on obeying the other key, for the same certificates.

What is left to try is to have the nations grant the mending mandate by themselves. That keeps mandates rising, but no administrator would have voted for it, and neither test would pass unchanged. The bug stays open.
