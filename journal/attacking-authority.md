# Attacking votes, inventories and budgets

Inventories, the bulletin, the budget for deeds, early deeds and grades were written side by side. A reviewer who wrote none of them ran the
old attacks again, and then looked at where they meet. Times are from two cores of a shared machine.

## The old attacks
| attack | now |
|---|---|
| paste another's encrypted target into a segment | nothing is imaged |
| a barred partner's false gift | 40 of 40 orders run |
| a revoked nation's invented contacts | 20 of 20 orders get on board |
| six 16 MB calls with a station's key | denied; peak memory goes from 49 to 50 MiB |
| 60 MiB of deeds that wait, with 6 satellites | the log is paused at 238 MiB resident, and 166 after a restart |
| a read token asks for far hours, 11,000 times | 51 to 173 MiB |
| borrow scraps for 40 s, then be voted on | carried when we looked 3 s later; 247 MiB, and nobody is blamed |

The borrower's asks were cut to 8 wants of 64 scraps for the new limit on a message, so that attack is weaker than it was. The order that took 9 s can't
be set up any more: it stops at the floor. `BenchmarkUnderSiege` gives 16 ms. We did not port the collision of motion ids, and only searched the code for shortened hashes.

## Found and fixed
Each has a test that failed before.

1. **A vote that only a satellite had could keep everyone's orders off it.** Certificates merge, a ruling's id covers its votes, and a satellite takes a
   certificate from any segment. So a revoked key could add its own vote on board. No ledger then saw its own id reported, and each sent that certificate for ever.
   With more of those than fit a share, every segment was an instalment without commands. Among 32 nations that is seven plain rulings, or about two with long reasons.
   With just one, the owner began the inventories from the top each time, and a large one never arrived, so a backdated deed could count.
   - *Sending first the branches that the satellite says it lacks* was our first plan. It mends only the inventories.
   - **The satellite returns any ruling that a segment brought with fewer votes.** Chosen. The ledger merges and publishes it, so all agree again. A key can change a ruling only twice.
2. **Deeds that waited and were then refused weighed nothing,** though the ledger had saved them. A partner stored 664,400 with 60 MiB of log and was not overfull. The vote that
   revoked it took 1.9 s in `Apply`, and so did the next, since each read them all again. Only the log's allowance of 11 GB a day bounded that. They now keep their weight, and a slot is read again only
   if a verdict has changed. The same partner is stopped at 75,500 deeds, and a vote takes 11 ms.
3. **An ended mandate's key could silence the next mandate's log.** An accomplice published void deeds as a voter's early ones. They counted against the giver's
   budget, and an overfull giver's log is not read for up to 72 hours. It took 100 deeds with one satellite. A struck deed is no longer taken early. The price: an honest deed that rests on one
   waits for the log to bring that.
4. **One notice of 12,000 early deeds took 545 ms of signatures in `Apply`,** and the allowance has room for some sixty such notices at once. We thought of checking them at the proposer, but one bad deed sends a
   whole chunk back to the slow way. A notice now has one early deed, so a chunk's 256 entries bound the work.
5. **A flood of early deeds lengthened the vote against their giver,** since a voter shows them all first. With 272,000 that was 271 commits in a row, within a request that has 5 s.
   It took 1.7 s with one replica, so we did not see it fail, but it would with commits of 20 ms. A voter now shows only the soonest 512 KiB, and its commands are four times as large. That makes 19.

## Found and left
These cost orders or time, and give no wrong answer.
- **The revoked nation can be its own lying voter.** It votes with a high cut and no inventory, completes the majority, and goes on giving. A later honest voter that has
  heard those deeds names them, so they stay. We could count a nation's vote on itself as having seen nothing. But an accomplice can do the same, and an honest nation's vote on its stolen key would then harm its borrowers.
- **Among four or five nations, two early-dated votes void all the revoked nation's deeds,** because the last hour is the median of the earliest majority.
- **Among 32 nations a certificate takes 4 to 11 kB,** of a share of 22 kB in a contact of three minutes, and goes up again whenever a vote joins it.
- **Each late vote judges all the revoked nation's deeds again,** and so does each inventory that arrives. With 32 voters and 100,000 deeds that is 400 ms each time.

## Read, and nothing found
The table of callers and the counting of parts; the bulletin's sieve and fairness; the sweep; the checks on timetables; the cache of graded seconds. We also looked for ways in which
a replica that restarts would differ from one that doesn't, after branches, votes or early deeds. These had no attack of their own beyond the ones above.
