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
- **Open:** both motions carrying unseen. It showed across a cut on real processes, and another reinstatement ended it. `TestAChangeOfKeyUndoesNoReinstatementAcrossACut` is expected to fail.
  A fix would have the newest grant leave alone what it doesn't mean to change, in satellites too.

## Review of the second fix
Each test fails without its own rule. The first test's set-up only moved into helpers: its motions and checks are the same.
On real processes the runbook's steps passed in a row: a stolen key, changes of key on all and on one, and reinstatements on one. A liar's open motions hindered none.
- **Broke:** a reinstatement on *all* satellites that named no key, and was put while the new key's grant was open. Its last voter had seen that carry, and the revoked key still got every satellite and the voice back.
- **Fixed:** no nation votes for a key that has been replaced on all satellites (`TestAReinstatementOnAllSatellitesBringsNoReplacedKeyBack`). So a nation can't go back to an old key, and must make a new one.
- **Broke:** one grant at the highest number barred every later change of key. That is [bug 209](bug-209-the-last-mandate.md).

## Tried for what is open
Both tries changed `Mandates.Continues`, and depend only on the set of rulings, not on their order. Both passed the test across a cut, and neither was kept.
1. What an earlier mandate has lifted stays lifted under later ones. But a grant from *before* the revocation, with a high number and a late last vote, then stands, and the stolen key commands again.
   No test of the ledger, escrow or satellite noticed. `TestAReinstatementRevivesNoGrantFromBeforeTheRevocation` now does.
2. The same, unless the later grant names a revoked key. A grant of the thief's own key still came back.

A grant that keeps a revocation on purpose is worded just like one whose voters never heard of it. So a fix seems to need a new field for the revocations that its voters knew of,
and for the reverse case a reinstatement that names no key. Neither has been built.
