# Bug 563: a change of key lifted a revocation on an added satellite

A model that tested motions found it on real processes. A nation was revoked everywhere, and reinstated on the founders in two stages, which left it revoked on an added satellite.
Its next change of key put it in force there, while voters were told that it lifted nothing.

## The cause
`KeepRevocations`, `Bind` and `Lifts` each looped over the founders alone, and a grant could not say less for added satellites than for its strictest founder.

## The fix
They all go through `Mandates.covered`, in which the added satellites count as one more. A grant has a last entry for those, but only if the strictest founder's would be wrong.
So stored certificates keep their meaning, and most new ones their form. Motions show `lifts_on_added`, and `boreal motion grant --reinstates` lifts such a revocation openly.

To refuse such a change of key would have needed no new format. But a nation could then replace a stolen key only by being reinstated.

## The cost
Wire 13. Earlier releases refuse a grant with that entry. So no nation votes for one until all have upgraded, and a satellite takes it only once it has been upgraded too.

Tests: `TestARevokedNationStaysRevokedOnAddedSatellites`, `TestAGrantThatAnEarlierReleaseWouldRefuseWaitsForEveryNation`.
