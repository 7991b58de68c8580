# Bug 511: final refusals that looked false

Not reproduced. A model that [tested earmarks](../breaking-earmarks.md) saw two kinds on real processes. We had no record of those runs, so what follows shows that the rules explain them, and not that they did.

**A `no_energy` for 4 J, beside 47,604 idle.** That is the order of [bug 310](bug-310-the-wrong-lack.md). A lender's floor withholds such seconds of a relay, and the reason was misnamed, which is fixed.
`TestNoRaceForARelaysSecondsEndsInAFalseRefusal` races such orders, and finds no false refusal.

**Nine while a nation was revoked.** A revoked nation lends nothing, so its idle seconds are rightly refused. We revoked each of two lenders in turn, and ordered every nation's seconds.
Only the revoked one's were refused: `TestARevocationFreezesOnlyTheRevokedNationsSeconds` passes. It has three nations, and no races.
If any of the nine came just after the reinstatement, it may have been [bug 633](bug-633-a-missed-reinstatement.md), which is fixed.

`TestNoRaceAroundARevocationEndsInAFalseRefusal` adds races among five nations, before and during a revocation. Every final refusal there is for seconds that are claimed or frozen.

**Why no test is expected to fail.** No record of those runs exists, and every staging of them passes. A test that failed would be of some other bug, as those of [512](bug-512-no-time-for-an-uncleared-hour.md) and [981](bug-981-no-time-after-256-deeds.md) are.
