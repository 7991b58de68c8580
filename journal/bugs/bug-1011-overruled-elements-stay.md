# Bug 1011: a partner that was away keeps elements that their pilot has overruled

**Found by** a model that tested the fix of [bug 886](bug-886-forced-elements-come-back.md), in 3 runs of 3. Ledger 43 passes.

**How it shows.** While a partner is down, a pilot forces right elements over wrong ones that have a later epoch. It is then revoked and reinstated, and its stand-in publishes nothing.
The partner still has the wrong elements after the pilot's daily repeat. Without the rulings it takes the right ones.

**Cause.** The partner reads the rulings in other logs first, so `takeOrbits` ignores the mark on the first notice. `noticeOf` leaves it off every repeat, since the term is over.
Neither asks whether the elements in use are a stand-in's or the pilot's own.

**Script.** `bench/bugs/1011-absent-partner-keeps-overruled-elements/run`.

**Fix.** A ledger notes which partner its elements came from. That pilot's later word replaces them with no mark, once it has been revoked. Elements that ledger 43 stored have no such note. `TestAPartnerThatWasAwayTakesACorrectionFromBeforeARevocation` fails without that.
