# Bugs 855 and 859: second presses of the console's Announce

A model that tested the clients found both on real processes.

**855** came from the fix of bug 787. A blank start was kept with no limit, so a press long after a 503 closed hours that had passed, and orders were granted in those that were meant.
A start is now kept for two minutes, and the page says when it was. A later press is a new write, so if the first did take effect, both are listed.

**859.** Only the last unanswered write kept its id, so two that were each pressed again gave a doubled blackout. Each announcement now keeps its own.

Test: `TestASecondPressOfAnnounceIsTheSameWrite`. A second model saw it fail in a real browser with each fix undone alone: 5 presses made 2 writes for 855, and 4 made 3 for 859.

Its new part at first didn't wait for the page's next poll, and failed. We had taken a skipped run for a pass, and so had to stop CI on `551e69f4`.
