# Bug 981: a lender that has made 256 deeds for an hour causes a final `no_time` (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** Once a lender has made 256 deeds for one hour of a satellite, partners get a final `no_time` for its idle seconds there.

**Cause.** Every book, also on board, takes at most `escrow.MaxDeeds` from one giver for one slot. The borrower takes the lender's no for a lack of quota.

**Why it is no limit.** Some bound protects a satellite's memory from a liar, but an hour has 3,600 seconds to lend, and the refusal says that nobody has any.

**Left to try.** No fix was tried. A higher bound changes what satellites accept. A truer reason would mend the answer, though not the grant.

**Expected to fail.** `TestALenderThatHasMadeManyDeedsStillLends`. The test makes the deeds by hand. [Bug 564](bug-564-a-queued-order-used-up-the-deeds.md) reached the bound on real processes.
