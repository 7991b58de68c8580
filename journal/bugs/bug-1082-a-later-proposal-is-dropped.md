# Bug 1082: the console drops a later proposal, and says that it has taken effect

**Found by** a model that tested the clients, on real processes and in a browser.

**How it shows.** A proposal to revoke a nation gets 503 but takes effect, so nobody presses again. It carries, and the nation is later reinstated. From the same tab, the desk proposes to revoke it once more, with the same reason or none.
No motion is made and no vote is cast, but the page says "This write has taken effect" (P1004). The tab must have made no other write in between.

**Cause.** `call` (`console/static/api.js`) keeps an unanswered write's id for any length of time, and the proposal's body doesn't name the mandate. So a motion on mandate 2 passes for a copy of that on mandate 1.
The first fix of bug 1105 missed it, since the answer here is 409 `already_done`, which `castVote` passed on. Added stations keep their ids in the same way, which was not run.

**Script.** `bench/bugs/1082-later-proposal-is-dropped/run`. It now keeps answering dialogs while it waits for the motion; as first written, it left the new question open and so still failed. It shows the bug as before without the fix.

**Fix.** If a press turns out only to have settled an earlier one, the console says so, and asks whether to vote anew. It doesn't do so unasked, as it does for a closure.
A desk that merely retries a grant which has carried meanwhile would then vote for the mandate after that, and a vote can't be taken back. A time limit on the id would have left the first press free to take effect later.

**Test.** `TestASecondPressOfVoteSaysSoIfItCastsNone`, which makes up the node's answer in the browser, fails without the fix.
