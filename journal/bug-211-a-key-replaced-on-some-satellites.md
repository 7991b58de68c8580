# Bug 211: a key that was replaced on only some satellites could get them back

## How it showed
A reviewer of [bug 201](bug-201-a-change-of-key-undoes-a-reinstatement.md) suspected it, and a test confirmed it. A nation was revoked on one satellite, and reinstated there with a new key.
A grant that named no key then gave that satellite back to the revoked key, and no voter refused. So did a late vote for such a grant.

## Cause
Only a grant on all satellites counted as replacing a key, and only a key that had been the voice counted as replaced.

## Fix
Every grant names the keys that it replaces on its satellites, as in bug 201. No nation votes to give one of them such a satellite again, and a mandate that does commands nothing there.

## Tests
`TestAKeyThatIsReplacedOnOneSatelliteDoesNotGetItBack` and `TestAKeyOfOneSatelliteDoesNotComeBackOnceItIsReplaced`.

## Cost
A satellite that has had a key of its own can't go back to the nation's older one. A grant that covers it must name its key, or a new one.
The old key is still the voice, and commands the other satellites, until a grant on all replaces it.
