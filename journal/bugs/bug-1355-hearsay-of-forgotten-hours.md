# Bugs 1355 and 1356: hearsay of hours that the book has forgotten

**Found by** a model that [tested hearsay](../breaking-hearsay.md), which it had not written. It made the fixes. Neither was in a release.
Both need a forger and an accomplice, and neither touches a nation's own quota.

## Bug 1355

A forger that was found out as an hour turned could leave a nation's replicas with different stores.

**How it shows.** A liar has two forgeries in a bystander's book, and an accomplice has confirmed one. The bystander is down, or its time leaps, until both hours are over.
The unconfirmed one is checked before the book forgets it. That puts the other in doubt, but the list of slots to check was already drawn up.
So the doubt stayed in memory, where a replica that had restarted didn't have it. At the next hour only the others dropped that deed, unless a leader that had the doubt had acted on it.

**Fix.** The check goes on until it finds no new forger.

**Test.** `TestAForgerFoundOutAsItsHoursAreForgottenLeavesReplicasAlike`.

## Bug 1356

A forgery hid a true deed from the record for good, if the true receiver was heard only after the hour was forgotten.

**How it shows.** The liar's log has a forgery under the number of a true deed, and an accomplice confirms it. The true receiver is cut off from the bystander until the book has forgotten the hour.
Its word then raised no doubt, and the number counted as seen. So `deeds` listed the forgery, and never the true deed.

**Fix.** A partner's new word about a forgotten hour has that slot's hearsay checked at once.

**Cost.** That check is in `Apply`. It is rare, since hearsay that lacked its word has been checked long before.

**Test.** `TestAForgeryHidesNoTrueDeedOfAnHourThatIsOver`.
