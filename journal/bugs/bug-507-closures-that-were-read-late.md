# Bug 507: a new life dropped the closures and orbits that it read late

A model found it by reading `restoreFlight`, which returned at once unless the ledger was halted. So a blackout that only an absent keeper held was lost, though the orders beside it came back.

## Fix
A new life takes them whenever it reads them. Deleting the condition was not enough, for two reasons.

- The former life's version can be the higher, and would undo the new life's change. So each record names its life.
- A list of closures is replaced whole. If both lives have changed one, to keep either list loses a confirmed blackout. So the new life keeps the list that it began from, and applies to its own what the former life added to that or lifted. The policy is merged likewise, part by part.

A merged list can be longer than partners accept. Its last closure is then stretched over the rest, which closes too much and opens nothing.

Lifted closures and loaded elements were also sent only once, and could age out of the copy. They are now sent daily.

## Cost
A late keeper is read oldest first. So a blackout that the former life had lifted can be in force for a moment, and end the new life's orders in it, with that reason.

## Tests
`TestANewLifeHasEverySetting`, `TestWhatIsReadLateJoinsWhatTheNewLifeHasSet` and `TestTwoLivesClosuresStayClosedThoughTheyAreTooManyForAList`.
