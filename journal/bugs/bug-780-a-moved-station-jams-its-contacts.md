# Bug 780: a moved station's old process jammed its contacts

A model that tested the operator's tools found it, 3 runs of 3. A station got a new address and kept its key, and its old process was left running. All 320 orders that needed its next contact were `missed`.

**Cause.** Both processes flew the contact. A satellite gives a station one link, so each broke the other's ten times a second.

**Fix.** A station that has heard of another address for itself makes a link only while some owner has a line to it. Owners call only the listed address.
To shut it out for good, as a replica is, would strand a station whose new address leads to the same process.

**Cost.** Such a station flies for no absent owners while all are absent, until it is restarted. An old process that has not heard of the move, or that is started again with `--listen`, still flies. A new key ends both.

**Test.** `TestAStationThatIsMovedFliesOnlyIfAnOwnerStillCallsIt`.
