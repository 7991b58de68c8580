# Bug 646: one token took every watch, and other desks hung

Fixed. Found by a model that tested the clients.

## How it showed
A `read` token held 256 watches. An administrator's `order watch ID --timeout 2s` then printed nothing, and never ended.

## Cause
The gates for watches and lists were not shared among tokens, as those for orders are. And the command stopped its timeout before its watch was open.

## The fix
Both gates let in a token that has less than an equal share. The command's timeout runs until its watch first opens.

## Cost
With n tokens flooding, a replica can have about ln n times as many watches and lists. `order submit --wait` gives up, and says that the order goes on, if no watch opens within its timeout.

## Tests
`TestATokenThatHoldsEveryWatchOrListShutsNoOtherOut` and `TestAWatchThatNoReplicaOpensEndsWithTheTimeout`.
