# Bug 1080: a second press of the console's Load says "published", and loads nothing

**Found by** a model that tested the clients, on real processes and in a browser.

**How it shows.** A press of Load gets 503 but takes effect. Another desk then puts other elements in their place with `--force`.
A later press for the same file says "1 published and 1 loaded", yet the pilot and its partner go on using the other elements (P622, P1004).

**Cause,** from reading. `load` (`console/static/flight.js`) uses `post`, which keeps the first press's write id, so the ledger changes nothing. The fix of bug 940 left this form out.
`loadOrbits` (`web/orbits.go`) words its answer before the write, and doesn't look at whether the ledger skipped it. So any repeat of that id is told `published`, which is not how things stand.

**Script.** `bench/bugs/1080-second-load-says-published/run`.
