# Bug 230: lying relays, one after another, could hide a partner's orders for more than 10 s

## How it showed
A reviewer of [bug 217](bug-217-a-relay-that-keeps-its-turn.md) put two liars before the honest relay, in a test of the feed. The order was still missing after 10 s. No liar was run as a process.
A second reviewer found that one liar was enough to hide a deed, for as long as it had heartbeats that it had kept from a fast clock. Votes and certificates also come by another way (`overtake.go`).

## Cause
Relays were tried only one at a time. By the code, a liar can refuse slowly for 1.5 s, take up to 3 s to answer and 3 s more to send a chunk. With kept heartbeats it gets 5 to 6.5 s more.
If the honest relay then missed its turn, each liar had another. The authority log has no challenge, so there the liar's turn did not end at all.

## Fix
A relay that has waited 2 to 3 s for its turn is asked on the side for what we lack (`feed/canvass.go`). That call ends at the first chunk with nothing new, which is not taken in.
For claims it is made only while the owner is `unheard`, and a challenge then goes the same way. For authority nothing shows that a relay hides something, so it is made whenever the owner is not heard directly.
Only siblings and relays that we hear directly are asked, so a nation that is cut off from all calls no partner more often than before.

## Tests
`TestTwoLyingRelaysHideNoOrderForTenSeconds` and `TestALyingRelayHidesNoDeed` fail without it, and take some 3 s with it.
The tests of bug 217 now get their orders on the side, whoever has the turn. So `TestALiarsTurnEnds` holds those mends, and fails without each.

## Cost
While a partner's authority is relayed, the leader calls each other relay every 3 s.
Parts of a long backlog cross twice. With five relays, a reader took in 1.6 times the bytes for 5,000 orders on links of 0.25 Mbit/s, and 1.7 times for 100,000 on 100 Mbit/s.
The time was the same within 4%, in one run each. Each of those links had its own bandwidth. For a line that they share, see [bug 243](bug-243-side-calls-hung-up-too-soon.md).

## Where it ends
A liar that brings answers can still keep the view up to 5 s old, and it is a second more before the others are asked.

## Review
A reviewer who did not write the fix found that both tests fail without it. No liar was run as a process.
- **A call on the side waited only 3 s for a chunk.** So on a thin link a liar still hid deeds, and honest relays that shared one line took twice as long. That is [bug 243](bug-243-side-calls-hung-up-too-soon.md), and is fixed.
- **Streams that race.** In tests of the feed with five honest relays, nobody was blamed. With seven nations as processes, no list lacked orders without naming their owner as `unheard`.
- **One nation of seven cut off from all.** The links carried 55 kB a second, with the fix and without. There were 120 more goroutines in all, and none of them was left once the cut had ended.
- **One of 32 cut off, with all their feeds in one process.** On four cores the bytes and the processor time were about the same, with 3,700 more goroutines.
  On three, which were nearly full before the cut, the fix tipped the rest over in both runs, and its absence in neither. Some 600 of the 930 other pairs were no longer heard directly.
  It ended with the cut, in the one run that went so far. That is [bug 249](bug-249-a-timer-for-each-owner-and-relay.md), and is fixed.
