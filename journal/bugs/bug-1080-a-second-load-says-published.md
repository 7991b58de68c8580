# Bug 1080: a second press of the console's Load says "published", and loads nothing

**Found by** a model that tested the clients, on real processes and in a browser.

**How it shows.** A press of Load gets 503 but takes effect. Another desk then puts other elements in their place with `--force`.
A later press for the same file says "1 published and 1 loaded", yet the pilot and its partner go on using the other elements (P622, P1004).

**Cause.** `load` (`console/static/flight.js`) uses `post`, which keeps the first press's write id, so the ledger changes nothing. The fix of bug 940 left this form out.
`loadOrbits` (`web/orbits.go`) words its answer before the write, and doesn't look at whether the ledger skipped it. So any repeat of that id is told `published`, which is not how things stand.

**Script.** `bench/bugs/1080-second-load-says-published/run`.

**Fix.** A copy of a load that has ended gets 409 `already_done` if it would call elements loaded or published that are not in use. The console then loads them under a new id.
A copy whose elements still stand is answered as before. A load with a write id costs one more barrier.

**Tests.** `TestARepeatedLoadSaysPublishedOnlyWhileItsElementsAreInUse`, and `TestASecondPressOfLoadStandsThoughTheFirstWasReplaced`, which makes up the node's answers in the browser. Both fail without the fix.
