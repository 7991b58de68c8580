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
  So a key that has been replaced on all satellites can be granted again only on all.
- **Open:** both motions carrying unseen. It showed across a cut on real processes, and another reinstatement ended it. `TestAChangeOfKeyUndoesNoReinstatementAcrossACut` is expected to fail.
  A fix would have the newest grant leave alone what it doesn't mean to change, in satellites too. That has not been tried.
