# Bug 960: a final refusal blamed safe mode, and named nobody

The simulator found it, with seed 885073, in the check `refusals_name_the_missing`.

**How it showed.** An order was refused `safe_mode`, not retryable, with no satellite in `missing`. No contact had room for it, so it was rightly final, but its reason was `no_pass`.

**Cause.** `explain` searches again as if safe mode had ended. If that fails too, it took the second reason only if that ranked nearer to a grant. `no_pass` and `uncleared` rank below `safe_mode`, though a search meets them later.

**Fix.** Where the first search stopped at a bar that a hope may lift, the hopeful search's reason replaces it, whatever its rank. That also covers `no_key`, and a `blackout` that only the satellite still heeds. It costs one short search for such a refusal.

**Test.** `TestAFinalRefusalBlamesNoSafeMode`.
