# Bug 43: old votes undid a revocation, changed a key in use, or revoked a nation

## How it showed
1. A change of key lacked one vote when its nation was revoked. The late vote carried it, and the nation commanded again.
2. Mandate 2 was proposed with a wrong key, and again with the right one. When a late vote carried the first too, the lower key won, and honest deeds counted as forged.
3. A vote that had lapsed 170 days before went into a certificate.

## Cause
Nothing in a grant said what its voters knew, so any grant of a higher number lifted any revocation. A mandate had one key, chosen afresh at each ruling.
And only ledgers let votes lapse: a certificate was not checked for it.

## Fix
1. A grant says which earlier mandates it *continues*: those that its voters did not know to be revoked. A revocation of any of them ends it too. That is in the
   motion, so all certificates for it agree, in any order. A nation votes to lift only a revocation that it has heard of or voted for. Dates would not do, since votes have only hours.
2. A nation won't vote one mandate to two keys, and a new proposal takes the next number, which ends the mistaken one for good. If two do carry, as when one voter
   lies, both keys are good: a majority chose each, and either may be in use. A revocation that the voters of either did not know of ends the mandate.
3. A certificate needs a majority whose votes are dated within 30 days of each other.

**What is left.** A liar whose vote was the only one lacking can date it back. The result is byte for byte a certificate that was made in time and reached nobody, which a nation that
was cut off, or a satellite with an empty disk, must accept. To refuse it by the receiver's clock would let a true revocation lapse.

**A second round was tried, and dropped.** A certificate also needed a majority's *seals*, each saying that its signer had committed a majority's votes while they stood. That was built in `escrow` and `ledger`,
with the tests' world passing the seals, but not in `node` or the simulator. The backdated vote then revoked nobody, and nor did [a replaced key's](bug-59-a-stolen-charter-key.md#what-that-left-open). Two new tests broke it:
- **A majority's votes no longer revoked.** One nation of three voted and was cut off, the second voted, and the target would not seal. So a thief stays in command until a majority is there a second time.
  That is worse than the bug, which only carries a motion that all but one of a majority did vote for.
- **The liar kept its seal back, and not its vote.** It voted in time, took the other voter's seal while the target was away, and revoked that 200 days later. It must now show its vote to a voter, so the hole is smaller.

No number of rounds closes it. A bare majority must be able to rule while the rest are away, and one of them is the first to hold the whole certificate. If that is the liar it can fall silent there,
and the others can't tell that from a cut before the last step. What it shows later is a true certificate.

## Tests
`TestVotesFromBeforeARevocationDoNotUndoIt`, `TestOnlyVotersThatKnowOfARevocationLiftIt`, `TestAGrantLiftsOnlyTheRevocationsThatItsVotersKnewOf`,
`TestALateVoteDoesNotChangeTheKeyOfAMandateInUse`, `TestANationVotesAMandateToOneKeyAndLiftsNoUnknownRevocation` and `TestALapsedVoteRevokesNobody`.
`TestALapsedVoteRevokesNobodyWithABackdatedOne` is expected to fail. The grant in `spec/deeds.pml` follows its revocation, and is judged as before.

## Cost
A grant that is proposed before its revocation has carried must be proposed again, unless it says `reinstates`. A revocation that carries late ends a key that was changed meanwhile.
Motions have a new field, of 3 bytes, or one for each satellite if the nation was revoked on only some. A drill reinstates across a cut with the votes of those who revoked.

## Review
Two things broke, and are mended.
- **A reinstatement revived a stolen key.** A change of key lacked only the thief's vote, the nation was revoked and then reinstated under the same number, and the thief voted. Both keys were good, and
  the mandate stood. Now it stands only if each of its keys was granted in knowledge of the revocation (`TestAReinstatementRevivesNoOtherKeyOfItsMandate`). The cost is that such a vote
  ends the reinstatement, and the next mandate must be granted.
- **Lapsed votes still set a ruling's limits.** Of seven nations, a liar with two lapsed votes could add them to a true certificate, and void all the deeds of the ended mandates. Votes that had
  lapsed before there was a majority are now left out (`TestLapsedVotesVoidNoHonestDeeds`, `TestRulingsAgreeHoweverFarApartTheirVotesAre`).

The drill's change is right: a partner that has not heard of a revocation now refuses to lift it, and the drill still needs a majority and reports a mishap without one.

Seed 720005880 then raised a false alarm. A revocation ended a later mandate that continued the revoked one, so its deed rightly fell, and the auditor knew only of
the earlier number. A record now says what each grant continues (`TestARevocationFellsALaterMandatesDeedOnlyIfItsGrantContinuesTheRevokedOne`).

On review the old check was wrong: without the change that seed fails. But the new one excused too much. After a revocation on some satellites and a grant
on all, it took the new mandate for revoked everywhere. It now goes satellite by satellite, as the rule does
(`TestARevocationFellsALaterMandatesDeedOnlyOnASatelliteWhereItIsContinued`). A record has no keys, so if one key is granted twice, the auditor still goes by
the grant that continues more.

## Since then
[Countersigning](../countersigning.md) did away with cuts and fallen deeds, so the tests above that were about those are gone.
