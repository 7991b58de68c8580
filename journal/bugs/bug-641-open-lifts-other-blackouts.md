# 641: the console's Open lifts other blackouts than its row's

**Found by** a model that tested the clients, 4 runs of 4 in Chromium. Lifting tomorrow's hour also lifted a blackout without an end, and partners were granted orders again.

**Cause.** An opening could name only a time, and lifted all that held it.

**Fix.** It can name one closure, as `only`, and the console does. `boreal open --at` does what it says, and is unchanged. It costs nothing.

**Tests.** `TestOneOfTwoBlackoutsThatOverlapCanBeLiftedAlone`, `TestNoPageStatesWhatItsReplicaHasNotSaid/two_blackouts`.
