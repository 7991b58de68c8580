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

## Review
The first test fails if a mandate with a replaced key commands. On real processes a key that had only one satellite was revoked there, and replaced on all. The vote that had brought it back before was refused.
- **Broke:** two changes of key on one satellite crossed, so neither named the other's key. A nation that had seen both carry would still vote to give the earlier key that satellite again.
- **Fixed:** no nation votes for a key that has had a satellite and is not a present one there, named as replaced or not (`TestAKeyThatNoGrantNamesAsReplacedDoesNotGetASatelliteBack`). That also covers a key for which a list of eight had no room.

If such a grant gets its votes before the later change is seen, the key does command. That is part of what is left of [bug 201](bug-201-a-change-of-key-undoes-a-reinstatement.md#review-of-the-third-fix).
