# The simulator

## The problem
A drill takes minutes and hundreds of processes, and never runs the same way twice. The bugs that we feared most need
three or four faults in one order: a lost disk, then a late report, then a revocation. We wanted thousands of such runs,
and each failure again on demand.

## What it is
`boreal simulate` runs 2 to 5 nations and 2 or 3 satellites in one goroutine. The ledger, lending, chain, mirror, antenna
planner, station planner and on-board rules are the real packages, with real signatures and real passes. The clock, the
network, the disks and the layer that joins them are its own. It fills the same record as a drill, and the same auditor
judges it.

We did not run the real processes under a fake clock. Their goroutines, gRPC and Pebble are not deterministic, so a seed
would not replay. The price is that `internal/node` and Raft are not tried here, and that the simulator's nation is a
copy of what a node does, which can drift from it. [Its borrower has.](#its-borrower-is-not-the-nodes)

Choices that mattered:
- Each seed draws which kinds of fault it has, and how its desks behave. About two runs in five lack any given kind.
- Each nation has a twin ledger that gets the same batches and is never loaded again. The other is loaded again at each
  crash, and before one batch in fifty. Their stores must be equal byte for byte. So far they always were.
- Honest ledgers never send a stale epoch, so removing the epoch check would change nothing. When a deed comes on board,
  a copy of the satellite is now and then sent a command for those seconds at the epoch before.
- No promise forbids expiring every order. `grants_run` wants a fault behind each order that was missed.
- At first few deeds fell: 15 in 60 seeds. Now a victim is cut off with a friend, who takes its gifts, orders on them and
  passes them on. That gave 249 in 300 seeds.

A seed costs about half a second of one core. In a profile, a third of that was signatures.

## What it found
1. **An order could run with no target.** An owner leaves out the target and the deeds of a command whose window has
   opened by its own clock. A satellite whose clock was behind loaded it anyway. On the nation's own seconds it ran,
   pointing nowhere. On borrowed seconds it was refused as `not_holder`, which is how the auditor saw it, in one seed
   of about 2,400. We had suspected it from reading, but 1,800 seeds with clocks off by up to 20 minutes had not shown
   it; 50 minutes did. The satellite now leaves such a command unanswered (`a-window-past-for-its-owner`).

Reading the ledger in order to drive it found two more. Each was shown by a test before it was fixed.

2. **A station could end safe mode without a revocation.** An answer to a report left out the certificates that the
   report listed, even if it was a replayed report of an older boot. The answer named the new boot, and so counted
   towards its majority. The simulator missed this in some 4,000 seeds, when it looked only as safe mode ended; any
   other nation could bring the certificate first. It now looks after each owner's first segment.
3. **One gift could block a lane.** A partner gives 200 deeds of one joule, then some seconds. An order lands on those
   seconds, and its proof is the whole chain. If that did not fit the contact, the segment went up empty, without the
   orders behind it. Orders with heavy proofs now wait for the others. The simulator has no hostile nations, so it would
   not have found this.

It also raised three false alarms in the auditor. Each was a check that was wrong, and each has an innocent scene now.
- `enough_happened` counted grants that fell with a revoked lender as having had no fault in their way.
- A restored nation can use a deed's number again. The auditor kept only one of the two, and blamed the other's receiver.
- `lost_ledger_halts` took what a restored nation published in its first 3 s for something that it had lost.

One false alarm was the simulator's own: its satellites woke only every 30 s, so a crash could lose a window that a
real one would have run.

## The rare failures
CI draws 300 new seeds each time, so even one failure in a thousand is too many. Of 3,000 seeds on `65d3ff9` three
failed, and of 32,000 on `627909a` five. They had six causes. Each has a test that fails without its fix.

Two were in the system.

4. **An honest nation was blamed** (seed 1002928). We feared a bug in escrow, but no quota was doubled. A restored nation
   used a deed's number again, so two partners held different deeds under it. One passed its gift on to the other, who
   found that deed unfunded and reported its giver. A deed names its credits only by number, so nobody can tell from it
   who is at fault. The incident now says so, and names the credits. The simulator allows it only if the two nations
   really differ on one of those. The deed is still left out. Naming credits by hash would settle the blame, but makes
   every proof longer; we did not try it.
5. **An order was granted that could not go up** (seed 1000754). Honest lending had put 43 deeds, 7 kB, behind it, and at
   600 bit/s its owner's share of a contact was 5 kB at most. It expired with no fault in its way. The ledger now passes
   over a window whose proof would not fit the last contact. The test for finding 3 had relied on such a grant, so it now
   has a proof that fits the last contact but not an earlier one. It still fails without that fix.

One was the simulator's (seeds 1000760 and 14067). Its nations turned to a relay only if a link was broken just as they
looked. A flapping link can look whole five times running and carry nothing. A real follower goes by silence, and now
these do too. They had also fallen behind the real courier, and booked no larger segments.

Three were false alarms of `lost_ledger_halts` (seeds 6882, 19998, 28177 and 29274). No partner could have shown a loss.
- The nation was down when its backup was made, so the auditor took its last entries for lost ones.
- The only partner that had seen the lost entries had since lost its mirror.
- The nation expired the same orders again, and so published the lost entry byte for byte.

With those fixed, 40,000 seeds passed, and we might have stopped. Three of the next 60,000 failed, for two more causes.

6. **Safe mode could last for ever** (seeds 46339 and 47452). A restored nation's generation was behind that of a segment
   which it had written before, and which a station replayed. The satellite echoes the highest, so the ledger never heard
   its own and never took up the new boot. With two nations, the other one lost the satellite too. A ledger now goes
   past a generation that is above its own.

The other was a false alarm of `enough_happened` (seed 30194). A grant fell with its revoked lender, and the satellite
lost its disk before it could say so. The check now also reads the satellite's log.

A fix changes what a seed draws, so a seed that passes afterwards proves nothing. We replayed all but 1000754 on their
own commits, with the fix put in so that the run was the same up to the failure.

## Planted bugs
`TestPlantedBugsAreFound` changes one file through the compiler's overlay, so the real code has no switches. Each bug
must be found within 300 seeds, by a check that is named for it; a panic does not count. Seeds move when the rules do.

| bug | first seed | found by |
|---|---|---|
| refund on timeout | 5 | `quota_is_conserved` |
| no epoch check | 1 | `stale_never_runs` |
| answer before commit | 1 | `saved_orders_survive` |
| expire a sealed order locally | 3 | `endings_are_true` |
| credit twice | 1 | `quota_is_conserved` |
| no safe mode | 2 | `endings_are_true` |
| nothing is sent again after a boot | 13 | `grants_run` |
| an old boot is believed | 8 | `on_board_is_true` |
| an old boot's certificates are counted on (finding 2) | 202 | `safe_mode_restores_rulings` |
| a restart forgets the lane's count | 1 | `replicas_agree` |

Three more came with the rules for wrong clocks and old receipts. A satellite that trusts its clock is found by `runs_once`.
An old disk's refusal that is believed, and a receipt that is known by its serial alone, are found by `endings_are_true`. Random
restarts did not find the old refusal in 300 seeds. It took a fault that waits for a later boot to run something. The
reused serial was found once and then missed, as partners halt a restored nation too soon. Cutting it off gave 5 seeds of 500, and
a fault that is aimed at it gives 12 of 203.

Two of the table's were not found at first.
- Believing an old boot's word passed 300 seeds. It does harm only if the resend is lost too. We added
  `on_board_is_true`, which looks at the ledger's belief and does not wait for the harm.
- Keeping `receipts_through` across a boot passed 300 seeds too, and we dropped it from the list. We think that it is
  mended by resending, since a satellite repeats an outcome when a command comes again. We did not prove that.

## Runs
With all three fixes in, seeds 1 to 4,200 passed. After later changes to lending and the deal, 300 new random seeds
passed.

After the rare failures were fixed, seeds 1 to 60,000 passed on `a2be57f`. On `c5a63ef`, seeds 1 to 10,000 and 200,001 to
230,000 passed; no fix had been made with those 30,000 in view. That doesn't show that no seed fails. It puts the rate
below about one in 10,000, and the sweep before it had one in 20,000.

On two cores the plain tests take 6 s; 300 seeds take about 45 s on six.

## What it does not reach
- The node's own borrower, and lenders' allowances; see below.
- Nations that lie. The stories and fuzz tests of `ledger`, `escrow` and `onboard` have those.
- Anything that takes days: retention, trimmed logs, outcomes that a satellite has forgotten.
- Batches large enough to meet the ledger's limits on work.
- Two wrong clocks at once. Nor a monotonic clock that drifts.
- `grants_run` is off in runs with a vote or a slow uplink, and the sum of holdings is not watched once a nation has been
  restored.
- A restored nation that lost only refusals does not halt, since no partner ever saw those.

## Its borrower is not the node's
The node's borrower (`internal/node/borrow.go`) has been changed several times, and the simulator's (`internal/lab/sim/borrow.go`) has
not kept up. Both plan and answer asks with the real `lending` package, and give through the real ledger. They differ in when they ask, and whom:

| | the node | the simulator |
|---|---|---|
| a lender's allowance | paces the rounds, and leaves out lenders that are used up | has none; a round comes 200 ms after its first order |
| a lender that says it has no more | is remembered (`NoteSpent`), and left in peace | is asked again, since no answer is sent back |
| an order that is short | borrows once before its last try, or twice after the replica's own stall | borrows up to twice, and is tried after each |
| that order waits | until the lenders' deeds are in the ledger, or they have failed | for a fixed 600 ms |
| a lender that fails | is tried up to three times, and then passed over for the next | is neither tried again nor passed over in that round |
| asks ahead | go every 100 ms if the need is worth the allowance, for all busy satellites | go every second, for each satellite that has any need |

So a seed tries the promises against real deeds, lost and late, which is its purpose: no promise about quota rests on who asks whom. It says
nothing about the node's number of asks, its waits, or which orders it refuses for want of a loan, and it can't find a bug in the allowance
or the node's borrower. The tests of `lending`, the trials and the drills have those. We have left the difference as it is.

## After satellites stopped trusting their clocks
Of 10,080 new seeds on `049b640`, three failed, all by the auditor's mistake ([replaced-tests-earlier.md](replaced-tests-earlier.md)). One blamed a deed that
rested on a restored nation's fork. Two blamed orders whose satellite was struck in the very beat in which they were to start. With those
checks replaced, the same 10,080 pass on `98ddd95`. Another 10,000, from 1851065890 on, pass on `e153c8a`.
