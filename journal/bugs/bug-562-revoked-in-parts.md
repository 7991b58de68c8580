# Bug 562: a nation that was revoked in parts commanded an added satellite

A model that tested motions found it on real processes. Two motions revoked a nation on half of the founding satellites each.
A satellite was then added. The nation's order for it was granted and ran, while `boreal mandates` had said `all revoked`.

## The cause
A ruling reached an added satellite only if it covered every founder by itself.
An open motion that named every founder was also taken for one on some, so a restarted added satellite was not told of votes for it.

## The fix
`Mandates.RevokedThrough` is the one rule: a mandate is revoked on added satellites once it is revoked on every founder.
Standing, the wording of grants, witnesses' testimony and the listings all go by it. It depends only on the set of rulings, and never lifts what the old rule revoked.
An added satellite now gets and keeps every revocation and renewal, and in safe mode hears of every open vote to revoke. The auditor works the rule out for itself.

| also weighed | why not |
|---|---|
| word the last revocation as one on all | Stored certificates stay unsafe, and so do two motions that cross |
| let each added satellite stand as one founder does | A stored grant on some founders would begin to lift revocations on added ones |
| revoke there while no founder is live | A satellite that lacks one grant would judge otherwise than the ground, and a revoked mandate could come back |

## The cost
Revocations add up even if the nation was reinstated on some founders in between, since those grants don't reach added satellites. Voters see that as `revokes_on_added`.
After a restart, an added satellite may wait in safe mode for an open vote on any founder, as that founder would.

Tests: `TestARevokedNationStaysRevokedOnAddedSatellites`, `TestAnAddedSatelliteKeepsRevocationsThatTogetherCoverEveryFounder`, `TestAnAddedSatelliteIsToldOfAnOpenVoteToRevokeOnSomeFounders`.
