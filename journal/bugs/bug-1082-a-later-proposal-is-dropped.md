# Bug 1082: the console drops a later proposal, and says that it has taken effect

**Found by** a model that tested the clients, on real processes and in a browser.

**How it shows.** A proposal to revoke a nation gets 503 but takes effect, so nobody presses again. It carries, and the nation is later reinstated. From the same tab, the desk proposes to revoke it once more, with the same reason or none.
No motion is made and no vote is cast, but the page says "This write has taken effect" (P1004). The tab must have made no other write in between.

**Cause,** from reading. `call` (`console/static/api.js`) keeps an unanswered write's id for any length of time, and the proposal's body doesn't name the mandate. So a motion on mandate 2 passes for a copy of that on mandate 1.
It shows with the fix of bug 1105 too, since the answer here is 409 `already_done`, which `castVote` passes on. Added stations keep their ids in the same way, which was not run.

**Script.** `bench/bugs/1082-later-proposal-is-dropped/run`.
