# Bug 752: a closure until the year 9999 got a misleading error, and a retirement could lie years back

A model that tested the operator's tools saw it once.

The first was told that it must last ten minutes. It is now told to leave its end out.
Stations call a retired satellite for only a week, so an old date would lose its last receipts. One that is over a day back is now refused.

Test: `TestAFarDateIsRefusedForWhatItIs`.
