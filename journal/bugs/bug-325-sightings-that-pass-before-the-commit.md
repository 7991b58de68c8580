# Bug 325: `not_visible` for sightings that passed before the commit

The scenario `images` of the check of promises found it on a stalled machine, in one order of 3,549. An order was refused as `not_visible`, though a radar was to see its place 25 minutes later.

The leader's refusal names at most 16 of the sightings that it has judged, and the ledger works out the reason from those. If all of them pass before the commit, the ledger finds none.
That explains the record, whose best pass had just gone by, and `TestARefusalWhoseSightingsHavePassedIsNotCalledNotVisible` shows it. `best_angle` makes it likelier, since its first 16 can all be parts of one pass.

The ledger now leaves such an order waiting, and the leader searches again.
