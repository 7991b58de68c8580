# Bugs 940 and 941: the console did something other than what was pressed

A model that tested the doors found both on real processes, in a browser. Their scripts are in `bench/bugs`.

## 940
A press of Announce got 503 but took effect, and another desk lifted the blackout. A later press said "Announced", closed nothing, and orders were granted in those hours.
It had reused the first press's write id, and success under an old id says only that the write once took effect. Open and the roster's Change had the same fault.

A second press still settles the first under its id, and then makes a new write. Closing or opening twice changes nothing. A change of the roster is made anew only if the answer lacks it.
Dropping the old id instead would have left the first press free to take effect after a later decision.

Tests: `TestASecondPressStandsThoughAnotherDeskUndidTheFirst` and `TestASecondPressOfChangeStandsThoughTheFirstWasUndone`. The cost is one more write at a second press.
Votes, proposals and added stations are as they were. A vote claims no success, and the other two would be doubled.

## 941
The roster's form gave a new key to another station than the chosen one, if a lower one was removed while it was being filled in. The nation then lost its quorum.
Options had no `data-key`, so a redraw kept the selected element and rewrote its value.

Every option of `select` now has its key. The form starts with no choice, and returns to that if the chosen station goes, where it would have taken replica 0. Its question names the process.

Test: `TestTheRosterFormKeepsItsChoiceWhileStationsAreRemoved`.
