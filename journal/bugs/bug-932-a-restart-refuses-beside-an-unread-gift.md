# Bug 932: just after a restart, a final refusal overlooks a gift

**Found by** a model that tested the fix of [bug 845](bug-845-restart-refuses-on-a-dropped-policy.md), in 15 trials of 15.

**How it shows.** A partner whose policy bars a nation makes it a gift while its replicas are dead. The first order that needs the gift gets a final `no_energy`, and the same request is granted a moment later.

**Cause.** The new leader has yet to read the giver's log, so it asks. A lender that bars the borrower answers `Refused`, with no deeds and no last deed. `Standing` takes that for firm, and `judgeShortage` refuses for good.

**Script.** `bench/bugs/932-restart-refuses-beside-an-unread-gift/run`.

**Fix.** Such an answer is not firm while the lender's log is unread. `TestNoRefusalIsFinalWhileALogThatMayHoldAGiftIsUnread` fails without that.
