# 645: the list of passes is incomplete, and doesn't say so

**Found by** a model that tested the clients, 4 runs of 4. In a cut, or just after a founding, a partner's contacts were missing from a plain 200.

**Cause.** A missing timetable was taken for an empty one.

**Fix.** The page's `incomplete` names those nations, and `boreal passes` prints it. It costs nothing.

**Test.** `TestAListOfPassesSaysWhoseTimetablesItLacks`.
