# Bug 751: `fleet add` took a seal key to which nothing can be encrypted

A model that tested the operator's tools saw it once.

Only the key's length was checked, so orders on that satellite were granted and never sent. A proposal now has to seal a target to it.
The rule for rulings is unchanged, so that one which has carried still loads. A wrong key that is well formed still passes: only `boreal keys show --charter` can tell.

Test: `TestNoSatelliteIsProposedWithASealKeyThatSealsNothing`.
