# Bug 981: a lender that has made 256 deeds for an hour lends no more of it (open in part)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it showed.** Once a lender had made 256 deeds for one hour of a satellite, partners got a final `no_time` for its idle seconds there.

**Cause.** Every book, also on board, takes at most `escrow.MaxDeeds` from one giver for one slot. The borrower took the lender's no for a lack of quota.

**Fixed: the answer.** The borrower counts the lender's deeds in its own book, and the reason is `lender_blocked`, as for [bug 512](bug-512-no-time-for-an-uncleared-hour.md).
`TestALenderThatIsOutOfDeedsIsBlamedOnlyForWhatItHasIdle` fails without that.

**Open: the grant.** It can't be had without a change of protocol. Only a deed moves quota, and every released satellite and partner refuses a giver's 257th, so an order that rested on one would expire.
To put the bound off, a lender could give all that it can spare with its last deed, for the borrower to lend on. That was not built: idle loans go back, and the lender would again hold what it can't give.

**Expected to fail.** `TestALenderThatHasMadeManyDeedsStillLends`. The test makes the deeds by hand. [Bug 564](bug-564-a-queued-order-used-up-the-deeds.md) reached the bound on real processes.
